#include "cli/inspection/screen.h"

#include <absl/strings/str_replace.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "base/system/signals.h"
#include "cli/common/output.h"

namespace memtide {
namespace {

// The alternate screen, with no cursor and no line wrapping.
constexpr std::string_view kEnterSequence = "\x1b[?1049h\x1b[?25l\x1b[?7l";
constexpr std::string_view kLeaveSequence = "\x1b[?7h\x1b[?25h\x1b[?1049l";
constexpr size_t kDefaultLineCount = 24;

}  // namespace

bool Screen::is_terminal_available() { return isatty(STDIN_FILENO) == 1 && isatty(STDOUT_FILENO) == 1; }

Screen::Screen() {
  const sigset_t signals = block_signals({SIGINT, SIGTERM, SIGHUP});
  signal_descriptor_ = signalfd(-1, &signals, SFD_CLOEXEC);
  tcgetattr(STDIN_FILENO, &original_settings_);
  termios settings = original_settings_;
  settings.c_lflag &= ~(ICANON | ECHO);
  settings.c_cc[VSUSP] = _POSIX_VDISABLE;  // A stopped process could not restore the terminal.
  tcsetattr(STDIN_FILENO, TCSANOW, &settings);
  print_text(kEnterSequence);
}

Screen::~Screen() {
  print_text(kLeaveSequence);
  tcsetattr(STDIN_FILENO, TCSANOW, &original_settings_);
  close(signal_descriptor_);
}

size_t Screen::get_line_count() {
  winsize size{};
  return ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_row > 0 ? size.ws_row : kDefaultLineCount;
}

void Screen::draw_text(std::string_view text) {
  print_text("\x1b[H" + absl::StrReplaceAll(std::string(text), {{"\n", "\x1b[K\n"}}) + "\x1b[J");
}

char Screen::wait_for_key(Duration timeout) const {
  std::array<pollfd, 2> descriptors = {{{STDIN_FILENO, POLLIN}, {signal_descriptor_, POLLIN}}};
  const auto milliseconds = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  if (poll(descriptors.data(), descriptors.size(), static_cast<int>(milliseconds)) <= 0) return 0;
  char key = 0;
  return descriptors[1].revents == 0 && read(STDIN_FILENO, &key, 1) == 1 ? key : 'q';
}

}  // namespace memtide
