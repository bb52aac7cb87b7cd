// Takes over the terminal for a full-screen view, and restores it on destruction. Not thread-safe.
#pragma once

#include <termios.h>

#include <string_view>

#include "base/clock.h"

namespace memtide {

class Screen {
 public:
  static bool is_terminal_available();

  // Blocks SIGINT, SIGTERM and SIGHUP, which wait_for_key reports as 'q'.
  Screen();
  ~Screen();
  Screen(const Screen&) = delete;
  Screen& operator=(const Screen&) = delete;

  static size_t get_line_count();
  // Replaces the contents. Long lines are clipped.
  static void draw_text(std::string_view text);
  // Returns 0 after `timeout`.
  char wait_for_key(Duration timeout) const;

 private:
  termios original_settings_{};
  int signal_descriptor_ = -1;
};

}  // namespace memtide
