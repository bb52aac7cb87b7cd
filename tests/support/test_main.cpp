// The main function of the unit tests.
//
// ThreadSanitizer finds no race in a test with one thread, but slows it down 20 times. If the variable
// MEMTIDE_SINGLE_THREADED_TESTS names a directory, the other builds create a file there for each long test
// that has started no thread and no process, and a ThreadSanitizer build skips those tests.
#include <absl/base/config.h>
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/single_threaded.h>

#include <algorithm>
#include <cstdlib>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <iostream>

namespace {

#ifdef ABSL_HAVE_THREAD_SANITIZER
constexpr bool kHasThreadSanitizer = true;
#else
constexpr bool kHasThreadSanitizer = false;
#endif

// ThreadSanitizer also checks the order of one thread's locks. So it still runs the shorter tests, and the
// first parameter of each test.
constexpr std::clock_t kMinCpuTime = CLOCKS_PER_SEC / 10;

bool has_reaped_child_process() {
  rusage usage{};
  return getrusage(RUSAGE_CHILDREN, &usage) != 0 || usage.ru_maxrss > 0;
}

}  // namespace

int main(int argc, char** argv) {
  testing::InitGoogleMock(&argc, argv);
  const char* directory = std::getenv("MEMTIDE_SINGLE_THREADED_TESTS");  // NOLINT(concurrency-mt-unsafe)
  if (directory == nullptr || GTEST_FLAG_GET(list_tests)) return RUN_ALL_TESTS();

  std::string test_name = GTEST_FLAG_GET(filter);  // CTest runs each test in a process of its own.
  std::ranges::replace(test_name, '/', '.');
  const std::filesystem::path marker_path =
      directory / std::filesystem::path(argv[0]).filename().concat("." + test_name);
  if (kHasThreadSanitizer && !test_name.ends_with(".0") && std::filesystem::exists(marker_path)) {
    std::cout << "[  SKIPPED ] Another build has run this test on one thread.\n";  // CTest matches it.
    return 0;
  }
  const int exit_code = RUN_ALL_TESTS();
  if (!kHasThreadSanitizer && __libc_single_threaded != 0 && !has_reaped_child_process() &&
      std::clock() >= kMinCpuTime) {
    const std::ofstream marker(marker_path);
  }
  return exit_code;
}
