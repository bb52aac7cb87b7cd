// The process's limit on open file descriptors.
#pragma once

#include <sys/resource.h>

#include <filesystem>
#include <iterator>

namespace memtide {

// Raises the soft limit to the hard limit, and returns the limit that is then in force.
inline rlim_t raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

inline rlim_t count_open_descriptors() {
  std::error_code error;
  return std::distance(std::filesystem::directory_iterator("/proc/self/fd", error), {});
}

}  // namespace memtide
