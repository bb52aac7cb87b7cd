#include "tools/sim/end_to_end/transfer_model.h"

#include <cstring>
#include <deque>
#include <utility>

namespace memtide::sim {
namespace {

// All transfers of a link fail after this long without a reply.
constexpr Duration kTransferTimeout = std::chrono::seconds(2);
// Item reads may shorten a gap meanwhile.
constexpr Duration kMaxGapWait = std::chrono::milliseconds(5);

}  // namespace

struct TransferModel::Transfer {
  RemotePage page;
  uint32_t offset = 0;
  uint32_t length = 0;
  bool is_write = false;
  TransferBuffer buffer;  // Null after a failure.
  std::function<void(TransferBuffer buffer)> on_complete;

  uint32_t requested_bytes = 0;
  uint32_t answered_bytes = 0;

  bool has_more_chunks() const { return buffer && requested_bytes < length; }
};

// The transfers of one link, in the order of their calls.
class TransferModel::Queue {
 public:
  explicit Queue(PageLink& link) : link_(link), machine_(link.get_machine()) {}

  void add_transfer(Transfer transfer) {
    transfers_.push_back(std::move(transfer));
    resume_sending({});
  }

 private:
  void resume_sending(Duration delay) {
    machine_.schedule_after(delay, [this, timer = ++timer_generation_] {
      if (timer == timer_generation_) send_chunks();
    });
  }

  void send_chunks() {
    for (Transfer& transfer : transfers_) {
      while (transfer.has_more_chunks()) {
        const auto allowance = link_.get_controller().get_transfer_allowance(unanswered_bytes_);
        if (allowance.chunk_bytes == 0) return;
        if (const Duration wait = chunk_time_ + allowance.gap - machine_.get_time(); wait > Duration::zero())
          return resume_sending(std::min(wait, kMaxGapWait));
        send_chunk(transfer,
                   std::min<uint32_t>(allowance.chunk_bytes, transfer.length - transfer.requested_bytes));
      }
    }
  }

  void send_chunk(Transfer& transfer, uint32_t length) {
    PageLink::Request request{transfer.page.page, transfer.page.generation,
                              transfer.offset + transfer.requested_bytes, length};
    if (transfer.is_write)
      request.written_bytes.assign(transfer.buffer.get() + transfer.requested_bytes, length);
    transfer.requested_bytes += length;
    chunk_time_ = machine_.get_time();
    if (std::exchange(unanswered_bytes_, unanswered_bytes_ + length) == 0) progress_time_ = chunk_time_;
    if (!std::exchange(is_timeout_armed_, true)) check_timeout();
    link_.send_request(std::move(request),
                       [this, length, connection = connection_generation_](const PageLink::Reply& reply) {
                         if (connection == connection_generation_) finish_chunk(length, reply);
                       });
  }

  void finish_chunk(uint32_t length, const PageLink::Reply& reply) {
    progress_time_ = machine_.get_time();
    link_.get_controller().record_chunk(reply.round_trip, unanswered_bytes_);
    unanswered_bytes_ -= length;
    Transfer& transfer = transfers_.front();
    if (!reply.has_succeeded) transfer.buffer.reset();
    if (transfer.buffer) reply.read_bytes.copy(transfer.buffer.get() + transfer.answered_bytes, length);
    transfer.answered_bytes += length;
    if (!transfer.has_more_chunks() && transfer.answered_bytes == transfer.requested_bytes) finish_transfer();
    send_chunks();
  }

  void finish_transfer() {
    Transfer transfer = std::move(transfers_.front());
    transfers_.pop_front();
    link_.get_lender().add_transfers(-1);
    transfer.on_complete(std::move(transfer.buffer));
  }

  void check_timeout() {
    const Duration remaining = progress_time_ + kTransferTimeout - machine_.get_time();
    is_timeout_armed_ = unanswered_bytes_ > 0 && remaining > Duration::zero();
    if (is_timeout_armed_) return machine_.schedule_after(remaining, [this] { check_timeout(); });
    if (std::exchange(unanswered_bytes_, 0) == 0) return;
    ++connection_generation_;
    link_.report_failure();
    for (size_t count = transfers_.size(); count > 0; --count) {
      transfers_.front().buffer.reset();
      finish_transfer();
    }
  }

  PageLink& link_;
  Machine& machine_;
  std::deque<Transfer> transfers_;
  size_t unanswered_bytes_ = 0;
  TimePoint chunk_time_;  // Of the latest send.
  TimePoint progress_time_;
  bool is_timeout_armed_ = false;
  uint64_t timer_generation_ = 0;
  uint64_t connection_generation_ = 0;  // The replies of an earlier connection are ignored.
};

TransferModel::TransferModel(PageLinkFinder find_link, uint32_t page_bytes)
    : find_link_(std::move(find_link)), buffers_(std::make_shared<TransferBufferPool>(page_bytes)) {}

TransferModel::~TransferModel() = default;

bool TransferModel::try_write(const RemotePage& page, uint32_t offset, std::span<const char> image,
                              std::function<void(bool)> on_complete) {
  TransferBuffer buffer = buffers_->try_acquire(page.lender->get_incarnation(),
                                                TransferBufferPool::Direction::kWrite, image.size());
  if (!buffer) return false;
  std::memcpy(buffer.get(), image.data(), image.size());
  submit_transfer({page, offset, static_cast<uint32_t>(image.size()), true, std::move(buffer),
                   [report = std::move(on_complete)](TransferBuffer sent) {
                     const bool has_succeeded = std::exchange(sent, nullptr) != nullptr;
                     report(has_succeeded);
                   }});
  return true;
}

bool TransferModel::try_read(const RemotePage& page, uint32_t offset, uint32_t length,
                             std::function<void(PageImage)> on_complete) {
  TransferBuffer buffer =
      buffers_->try_acquire(page.lender->get_incarnation(), TransferBufferPool::Direction::kRead, length);
  if (!buffer) return false;
  submit_transfer({page, offset, length, false, std::move(buffer), std::move(on_complete)});
  return true;
}

void TransferModel::submit_transfer(Transfer transfer) {
  Lender& lender = *transfer.page.lender;
  lender.add_transfers(1);
  std::unique_ptr<Queue>& queue = queues_[&lender];
  if (!queue) queue = std::make_unique<Queue>(find_link_(lender));
  queue->add_transfer(std::move(transfer));
}

}  // namespace memtide::sim
