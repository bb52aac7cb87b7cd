#include "tests/support/accept_faults.h"

#include <atomic>
#include <cerrno>

namespace memtide {
namespace {

std::atomic<int> injected_error_number;
std::atomic<int> pending_failure_count;

}  // namespace

void inject_accept_failures(int error_number, int failure_count) {
  injected_error_number = error_number;
  pending_failure_count = failure_count;
}

int count_pending_accept_failures() { return pending_failure_count; }

int call_wrapped_accept(int descriptor, sockaddr* peer, socklen_t* peer_bytes, int flags) {
  for (int count = pending_failure_count; count > 0;) {
    if (!pending_failure_count.compare_exchange_weak(count, count - 1)) continue;
    errno = injected_error_number;
    return -1;
  }
  return call_real_accept(descriptor, peer, peer_bytes, flags);
}

}  // namespace memtide
