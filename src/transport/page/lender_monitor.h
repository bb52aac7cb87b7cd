// Judges lenders by their failures and stalls, and reports the lasting ones.
//
// A lender that fails is suspect until the same incarnation answers one read within the read timeout. A
// longer suspicion would turn its items into misses, and keep the borrower from moving them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <string_view>

#include "base/lender_event.h"
#include "memory/page_io.h"
#include "transport/flow_control/stall_budget.h"
#include "transport/page/page_io_settings.h"
#include "transport/peer/peer_connection.h"

namespace memtide {

// Thread-safe. Probes and `on_event` run on `context`.
class LenderMonitor {
 public:
  using EventHandler = std::function<void(Incarnation lender, LenderEvent event)>;

  LenderMonitor(asio::io_context& context, const PeerConnector& connector, const PageIoSettings& settings,
                EventHandler on_event)
      : context_(context), connector_(connector), settings_(settings), on_event_(std::move(on_event)) {}

  // Ignores a lender without a valid lease, whose idle connections may end for any reason.
  void report_failure(const std::shared_ptr<Lender>& lender, std::string_view cause);
  // The lender has kept a read waiting during the last `duration`, while this server was running.
  void report_stall(const Lender& lender, Duration duration);

  // How often a lender has become suspect.
  uint64_t get_suspicion_count() const { return suspicion_count_; }

 private:
  // Ends early if the lender is removed.
  asio::awaitable<void> probe_until_reachable(std::shared_ptr<Lender> lender);
  asio::awaitable<bool> probe_lender(std::shared_ptr<Lender> lender);

  asio::io_context& context_;
  const PeerConnector& connector_;
  const PageIoSettings& settings_;
  const EventHandler on_event_;
  std::mutex mutex_;  // Also makes the test and the setting of suspicion one step, so each has one probe.
  absl::flat_hash_map<Incarnation, StallBudget> budgets_;
  std::atomic<uint64_t> suspicion_count_{0};
};

}  // namespace memtide
