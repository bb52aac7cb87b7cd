// Marks lenders suspect, and probes each in the background until the same incarnation answers a read
// within the read timeout, or until nothing refers to the lender any more.
#pragma once

#include <atomic>
#include <memory>
#include <string_view>

#include "memory/page_io.h"
#include "transport/page_io_settings.h"
#include "transport/peer_connection.h"

namespace memtide {

// Thread-safe. Probes run on `context`.
class LenderMonitor {
 public:
  LenderMonitor(asio::io_context& context, const PeerConnector& connector, const PageIoSettings& settings)
      : context_(context), connector_(connector), settings_(settings) {}

  // Ignores a lender without a valid lease, whose idle connections may end for any reason.
  void report_failure(const std::shared_ptr<Lender>& lender, std::string_view cause);

  // How often a lender has become suspect.
  uint64_t get_suspicion_count() const { return suspicion_count_; }

 private:
  asio::awaitable<void> probe_until_reachable(std::weak_ptr<Lender> suspect);
  asio::awaitable<bool> probe_lender(std::string address, Incarnation incarnation);

  asio::io_context& context_;
  const PeerConnector& connector_;
  const PageIoSettings& settings_;
  std::mutex mutex_;  // Makes the test and the setting of suspicion one step, so each has one probe.
  std::atomic<uint64_t> suspicion_count_{0};
};

}  // namespace memtide
