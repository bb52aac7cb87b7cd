#include "tools/sim/end_to_end/transfer_model.h"

#include <utility>

#include "transport/flow_control/transfer_queue.h"

namespace memtide::sim {

class TransferModel::Connection final : public TransferQueue::Connection {
 public:
  Connection(TransferScheduler& scheduler, PageLink& link)
      : link_(link),
        machine_(link.get_machine()),
        queue_(scheduler, link.get_lender(), link.get_controller(), *this) {}

  void add_transfer(Transfer transfer) {
    queue_.add_transfer(std::move(transfer));
    schedule_step(machine_.get_time());
  }

 private:
  void schedule_step(TimePoint time) {
    if (time >= step_time_) return;
    step_time_ = time;
    machine_.schedule_after(time - machine_.get_time(), [this, time] {
      if (time != step_time_) return;
      step_time_ = TimePoint::max();
      run_step();
    });
  }

  void run_step() { schedule_step(queue_.run_step(machine_.get_time())); }

  bool is_connected() const override { return true; }

  void send_chunk(bool is_write, std::span<const TransferPiece> pieces) override {
    for (const TransferPiece& piece : pieces) {
      PageLink::Request request{piece.page, piece.generation, piece.offset, piece.length};
      if (is_write) request.written_bytes.assign(piece.bytes, piece.length);
      link_.send_request(std::move(request),
                         [this, piece, id = ++last_request_id_](const PageLink::Reply& reply) {
                           if (id <= last_failed_id_) return;
                           if (id > last_detached_id_) reply.read_bytes.copy(piece.bytes, piece.length);
                           queue_.finish_request(piece.length, reply.has_succeeded);
                           queue_.record_arrival(reply.round_trip);
                           run_step();
                         });
    }
  }

  void poll_replies() override {}
  void detach_buffers() override { last_detached_id_ = last_request_id_; }

  void handle_timeout() override {
    last_failed_id_ = last_request_id_;
    link_.report_failure();
    queue_.fail_transfers();
  }

  // Deferred, since the callback may add a transfer.
  void complete_transfer(Callback on_complete, bool has_succeeded) override {
    machine_.schedule_after({}, std::bind_front(std::move(on_complete), has_succeeded));
  }

  PageLink& link_;
  Machine& machine_;
  TransferQueue queue_;
  TimePoint step_time_ = TimePoint::max();
  uint64_t last_request_id_ = 0;
  uint64_t last_detached_id_ = 0;
  uint64_t last_failed_id_ = 0;  // Of an earlier connection.
};

TransferModel::TransferModel(PageLinkFinder find_link, const PageIoSettings& settings, uint32_t page_bytes)
    : TransferScheduler(settings, page_bytes), find_link_(std::move(find_link)) {}

TransferModel::~TransferModel() = default;

void TransferModel::submit_transfer(Transfer transfer) {
  std::unique_ptr<Connection>& connection = connections_[transfer.lender.get()];
  if (!connection) connection = std::make_unique<Connection>(*this, find_link_(*transfer.lender));
  connection->add_transfer(std::move(transfer));
}

}  // namespace memtide::sim
