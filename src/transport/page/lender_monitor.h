// What a borrower's connections share: each lender's LinkController, and the suspicion of lenders that fail.
//
// A lender that fails is suspect until the same incarnation answers one read within the read timeout. A
// longer suspicion would turn its items into misses, and keep the borrower from moving them.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string_view>
#include <vector>

#include "base/statistics/lender_event.h"
#include "memory/page_io.h"
#include "transport/flow_control/link_controller.h"
#include "transport/flow_control/page_io_settings.h"
#include "transport/page/borrower_counters.h"
#include "transport/peer/exit_detector.h"
#include "transport/peer/peer_connection.h"

namespace memtide {

// Thread-safe. Probes and `on_event` run on `context`.
class LenderMonitor {
 public:
  using EventHandler = std::function<void(Incarnation lender, LenderEvent event)>;

  LenderMonitor(asio::io_context& context, const PeerConnector& connector, ExitDetector& exit_detector,
                const PageIoSettings& settings, EventHandler on_event)
      : context_(context),
        connector_(connector),
        exit_detector_(exit_detector),
        settings_(settings),
        on_event_(std::move(on_event)) {}

  // Ignores a lender without a valid lease, whose idle connections may end for any reason.
  void report_failure(const std::shared_ptr<Lender>& lender, std::string_view cause);
  // A suspect lender has answered nothing for kMaxOutageWait.
  void report_silence(Lender& lender);
  // The same one for as long as `lender` exists.
  std::shared_ptr<LinkController> get_controller(const std::shared_ptr<Lender>& lender);
  // Those that have had a connection, have a lease, and are not suspect.
  std::vector<std::shared_ptr<Lender>> list_usable_lenders(TimePoint now);
  const PeerConnector& get_connector() const { return connector_; }

  BorrowerCounters& get_counters() { return counters_; }

 private:
  struct Probes;

  // Ends early if the lender is removed.
  asio::awaitable<void> probe_until_reachable(std::shared_ptr<Lender> lender);
  // Starts a probe, unless the connected one suffices. Returns the longest time until the next call.
  Duration start_probe(const std::shared_ptr<Lender>& lender, const std::shared_ptr<Probes>& probes);
  asio::awaitable<void> run_probe(std::shared_ptr<Lender> lender, std::shared_ptr<Probes> probes,
                                  std::shared_ptr<TcpSocket> socket);
  asio::awaitable<bool> probe_lender(std::shared_ptr<Lender> lender, std::shared_ptr<Probes> probes,
                                     std::shared_ptr<TcpSocket> socket);

  asio::io_context& context_;
  const PeerConnector& connector_;
  ExitDetector& exit_detector_;
  const PageIoSettings& settings_;
  const EventHandler on_event_;
  std::mutex mutex_;  // Also makes the test and the setting of suspicion one step, so each has one probe.
  std::map<std::weak_ptr<Lender>, std::shared_ptr<LinkController>, std::owner_less<>> controllers_;
  BorrowerCounters counters_;
};

}  // namespace memtide
