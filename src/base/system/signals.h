// Synchronous signal handling.
#pragma once

#include <csignal>
#include <initializer_list>

namespace memtide {

// Blocks the signals in the calling thread, and in the threads that it starts later. Returns their set, for
// sigwait or signalfd.
inline sigset_t block_signals(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

// Whether a blocked SIGINT or SIGTERM awaits the process.
inline bool is_stop_signal_pending() {
  sigset_t signals;
  sigpending(&signals);
  return sigismember(&signals, SIGINT) == 1 || sigismember(&signals, SIGTERM) == 1;
}

}  // namespace memtide
