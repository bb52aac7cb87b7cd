#include "server/control/transfer_rate.h"

#include <memory>
#include <utility>

namespace memtide {
namespace {

// Reports when the last of its transfers has ended.
struct Measurement {
  void finish_transfer() {
    if (--unfinished_count == 0 && byte_count > 0 && !has_outage)
      on_complete(byte_count / to_seconds(get_time() - start_time));
  }

  TimePoint start_time;
  std::function<TimePoint()> get_time;
  std::function<void(double)> on_complete;
  std::atomic<bool> has_outage{false};
  std::atomic<uint32_t> byte_count{0};
  std::atomic<uint32_t> unfinished_count{1};  // Includes the loop that starts the transfers.
};

}  // namespace

void measure_transfer_rate(PageTransfer& transfer, const RemotePage& page, uint32_t byte_count,
                           std::function<TimePoint()> get_time, std::function<void(double)> on_complete) {
  const auto measurement = std::make_shared<Measurement>();
  measurement->start_time = get_time();
  measurement->get_time = std::move(get_time);
  measurement->on_complete = std::move(on_complete);
  const auto finish_read = [measurement, lender = page.lender](bool has_succeeded) {
    if (!has_succeeded && lender->get_state(measurement->get_time()) != LenderState::kAvailable)
      measurement->has_outage = true;
    measurement->finish_transfer();
  };
  for (; measurement->byte_count < byte_count; measurement->byte_count += kMinPageBytes) {
    TransferBuffer buffer = transfer.try_reserve_buffer(kMinPageBytes);
    if (!buffer) break;
    ++measurement->unfinished_count;
    transfer.start_read({{page, 0, kMinPageBytes}}, std::move(buffer), finish_read);
  }
  measurement->finish_transfer();
}

}  // namespace memtide
