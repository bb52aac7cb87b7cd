// The transfers of one link. It cuts them into chunks at the pace of the LinkController and of
// `max_bandwidth`, and fails them when the lender stalls, so that their buffers and segments can go to
// another lender.
//
// It performs no I/O and reads no clock: the transport and the simulator each supply a Connection.
// Not thread-safe.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "transport/flow_control/link_controller.h"
#include "transport/flow_control/transfer_scheduler.h"

namespace memtide {

class TransferQueue {
 public:
  // No method may call run_step.
  class Connection {
   public:
    virtual ~Connection() = default;

    virtual bool is_connected() const = 0;
    // Sends one request for each piece. A write has one piece. Their outcomes go to finish_request, in order.
    virtual void send_chunk(bool is_write, std::span<const TransferPiece> pieces) = 0;
    // Processes the replies that have arrived while this thread was not running.
    virtual void poll_replies() = 0;
    // Ends all access to the bytes of the unanswered requests.
    virtual void detach_buffers() = 0;
    // Makes the lender suspect, and calls fail_transfers.
    virtual void handle_timeout() = 0;
    virtual void complete_transfer(PageTransfer::Callback on_complete, bool has_succeeded) = 0;
  };

  TransferQueue(TransferScheduler& scheduler, Lender& lender, LinkController& controller,
                Connection& connection)
      : scheduler_(scheduler), lender_(lender), controller_(controller), connection_(connection) {}

  void add_transfer(Transfer transfer);
  void finish_request(uint32_t length, bool has_succeeded);
  // Bytes have arrived, and finish_request has been called for them.
  void record_arrival(const std::optional<RoundTrip>& round_trip);
  // The connection has ended, and no further outcome of its requests follows.
  void fail_transfers();

  // Call after each of the above, and at the returned time, which is the maximum if the queue is idle.
  TimePoint run_step(TimePoint now);

 private:
  struct Entry {
    bool has_unsent_bytes() const { return !has_failed && piece_index < transfer.pieces.size(); }

    Transfer transfer;
    size_t piece_index = 0;  // The pieces shrink as they are sent.
    uint32_t unanswered_count = 0;
    bool has_failed = false;
  };

  bool is_waiting_for_lender() const;
  Duration get_stall_timeout() const;
  void check_silence(TimePoint now);
  void set_stalled(bool is_stalled);
  void abandon_entries();
  void complete_entries();
  // Returns when the next chunk is due, or the maximum if only a reply or a transfer can make one due.
  TimePoint send_chunks(TimePoint now);
  void send_chunk(Entry& entry, size_t max_bytes, TimePoint now);

  TransferScheduler& scheduler_;
  Lender& lender_;
  LinkController& controller_;
  Connection& connection_;
  std::deque<Entry> entries_;   // In the order of their calls.
  size_t abandoned_count_ = 0;  // Unanswered requests of failed transfers. They precede all others.
  size_t unanswered_count_ = 0;
  size_t unanswered_bytes_ = 0;
  size_t answered_bytes_ = 0;  // Since the latest sample.
  std::vector<TransferPiece> chunk_;
  TimePoint chunk_time_;  // Of the latest send.
  TransferScheduler::BandwidthCharge bandwidth_charge_;

  std::optional<TimePoint> check_time_;  // The latest, while the lender is silent.
  Duration silence_{};                   // Without the time in which this thread did not run.
  double stall_timeout_factor_ = 1;
  bool is_stalled_ = false;
  bool was_connected_ = false;
};

}  // namespace memtide
