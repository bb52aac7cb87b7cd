#include "migration/handover/program.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/auxv.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdlib>

#include "base/system/file.h"
#include "base/types.h"

namespace memtide {
namespace {

constexpr const char* kHandoverVariable = "MEMTIDE_HANDOVER_DESCRIPTOR";
constexpr int kFirstDescriptor = STDERR_FILENO + 1;

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr bool kHasSanitizer = true;
#elif defined(__has_feature)
// NOLINTNEXTLINE(misc-redundant-expression)
constexpr bool kHasSanitizer = __has_feature(address_sanitizer) || __has_feature(thread_sanitizer);
#else
constexpr bool kHasSanitizer = false;
#endif

// A child that shares this address space until the execve, and unmaps it afterwards. Otherwise the execve
// would, which takes seconds for an arena without huge pages. A sanitizer's runtime cannot run in that child.
class AddressSpaceHolder {
 public:
  AddressSpaceHolder() {
    std::array<int, 2> ends{};
    if (kHasSanitizer || pipe2(ends.data(), O_CLOEXEC) != 0) return;
    read_end_ = UniqueDescriptor(ends[0]);
    write_end_ = UniqueDescriptor(ends[1]);
    process_id_ = clone(wait_for_close, stack_.data() + stack_.size(), CLONE_VM | SIGCHLD, this);
  }
  ~AddressSpaceHolder() {
    write_end_ = UniqueDescriptor();
    if (process_id_ > 0) waitpid(process_id_, nullptr, 0);
  }
  AddressSpaceHolder(const AddressSpaceHolder&) = delete;
  AddressSpaceHolder& operator=(const AddressSpaceHolder&) = delete;

 private:
  // It shares the calling thread's storage, so it only makes system calls. It must keep no socket open.
  static int wait_for_close(void* holder) {
    const int descriptor = static_cast<const AddressSpaceHolder*>(holder)->read_end_.get();
    char byte = 0;
    if (syscall(SYS_close_range, descriptor + 1, ~0U, 0) == 0 &&
        syscall(SYS_close_range, 0, descriptor - 1, 0) == 0)
      syscall(SYS_read, descriptor, &byte, 1);
    return 0;
  }

  UniqueDescriptor read_end_;
  UniqueDescriptor write_end_;
  pid_t process_id_ = 0;
  std::vector<char> stack_ = std::vector<char>(64 * kKiB);
};

void set_descriptor_flags(std::span<const int> descriptors, int flags) {
  for (const int descriptor : descriptors) fcntl(descriptor, F_SETFD, flags);
}

std::vector<char*> list_pointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

// Returns the cause of the failure.
std::string execute_program(std::vector<std::string> environment) {
  const Result<std::string> command_line = read_file("/proc/self/cmdline", kMiB);
  if (!command_line) return command_line.error();
  std::vector<std::string> arguments = absl::StrSplit(*command_line, '\0');
  arguments.pop_back();  // It follows the last terminator.
  for (char** variable = environ; *variable != nullptr; ++variable) environment.emplace_back(*variable);
  const std::filesystem::path path = get_program_path();
  const AddressSpaceHolder holder;
  execve(path.c_str(), list_pointers(arguments).data(), list_pointers(environment).data());
  return fmt::format("cannot execute {}: {}", path.string(), describe_errno());
}

}  // namespace

std::filesystem::path get_program_path() {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const std::filesystem::path path = reinterpret_cast<const char*>(getauxval(AT_EXECFN));
  std::error_code error;  // The working directory has been deleted.
  const std::filesystem::path absolute_path = std::filesystem::absolute(path, error);
  return error ? path : absolute_path;
}

Result<std::string> read_file_identity(const std::filesystem::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0)
    return make_error("cannot execute {}: {}", path.string(), describe_errno());
  return fmt::format("{} {} {} {}.{}", status.st_dev, status.st_ino, status.st_size, status.st_mtim.tv_sec,
                     status.st_mtim.tv_nsec);
}

std::string execute_with_handover(int file, std::span<const int> owned, std::span<const int> foreign) {
  // Borrowers then reconnect while the next program loads. Where this fails, close_other_descriptors follows.
  close_range(kFirstDescriptor, ~0U, CLOSE_RANGE_CLOEXEC);
  set_descriptor_flags(owned, 0);
  set_descriptor_flags(foreign, 0);
  set_descriptor_flags({&file, 1}, 0);
  std::string cause = execute_program({fmt::format("{}={}", kHandoverVariable, file)});
  set_descriptor_flags(owned, FD_CLOEXEC);
  return cause;
}

std::string execute_without_handover(std::span<const int> descriptors) {
  set_descriptor_flags(list_inheritable_descriptors(), FD_CLOEXEC);
  set_descriptor_flags(descriptors, 0);
  return execute_program({});
}

// NOLINTBEGIN(concurrency-mt-unsafe)
std::optional<UniqueDescriptor> take_handover_file() {
  const char* text = std::getenv(kHandoverVariable);
  if (text == nullptr) return std::nullopt;
  int descriptor = -1;
  const bool is_valid = absl::SimpleAtoi(text, &descriptor) && descriptor >= kFirstDescriptor;
  unsetenv(kHandoverVariable);
  return UniqueDescriptor(is_valid ? descriptor : -1);
}
// NOLINTEND(concurrency-mt-unsafe)

std::vector<int> list_inheritable_descriptors() {
  std::vector<int> descriptors;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    if (int descriptor = 0; absl::SimpleAtoi(entry.path().filename().string(), &descriptor) &&
                            descriptor >= kFirstDescriptor && fcntl(descriptor, F_GETFD) == 0)
      descriptors.push_back(descriptor);
  }
  return descriptors;
}

// Asio opens its sockets without FD_CLOEXEC, and some threads run until the execve.
void close_other_descriptors(std::vector<int> owned, std::span<const int> foreign) {
  set_descriptor_flags(owned, FD_CLOEXEC);
  std::vector<int> kept = std::move(owned);
  kept.insert(kept.end(), foreign.begin(), foreign.end());
  std::ranges::sort(kept);
  int first = kFirstDescriptor;
  for (const int descriptor : kept) {
    for (; first < descriptor; ++first) close(first);
    first = std::max(first, descriptor + 1);
  }
  closefrom(first);
}

void reap_children() {
  while (waitpid(-1, nullptr, WNOHANG) > 0) {
  }
}

}  // namespace memtide
