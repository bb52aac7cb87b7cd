// A library for LD_PRELOAD with which each fsync blocks while the file that STALL_FILE names exists.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

extern "C" int fsync(int descriptor) {  // NOLINT(readability-inconsistent-declaration-parameter-name)
  constexpr useconds_t kPollIntervalMicroseconds = 10'000;
  const char* path = secure_getenv("STALL_FILE");
  while (path != nullptr && access(path, F_OK) == 0) usleep(kPollIntervalMicroseconds);
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}
