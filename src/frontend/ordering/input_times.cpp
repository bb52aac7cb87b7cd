#include "frontend/ordering/input_times.h"

#include <algorithm>

namespace memtide {

InputTimes::Estimate InputTimes::estimate_tcp_time(const Input& input,
                                                   PendingWrites::Interval data_interval) const {
  // The interval counts the kernel's ticks, which a virtual machine can delay. So it overrules the timestamp
  // only if that is later by a client's timeout, and thus the time of a close.
  const bool is_time_of_close = input.last_time - PendingWrites::kMinRetryDelay > data_interval.end_time;
  const TimePoint last_time = is_time_of_close ? data_interval.end_time : input.last_time;
  const TimePoint time = std::min(last_time, std::max(input.oldest_time, unblocked_time_));
  const bool has_begun_unblocked = input.is_one_request && input.oldest_time <= unblocked_time_;
  const bool is_dated =
      input.is_one_request && input.is_plaintext && !has_executed_request_ && byte_count_ < kMinBlockingBytes;
  return {time,
          {.start_time = is_dated ? std::min(data_interval.start_time, time) : TimePoint::min(),
           .end_time = has_begun_unblocked ? time : last_time}};
}

InputTimes::Estimate InputTimes::estimate_unix_time(const Input& input,
                                                    const ArrivalOrder::Times& times) const {
  if (input.is_one_request && !has_executed_request_)
    return {unblocked_time_, {min_first_time_, max_first_time_, /*is_unix=*/true}};
  const TimePoint end_time =
      times.close_time ? std::max(*times.close_time, times.max_first_time) : TimePoint::max();
  return {times.close_time.value_or(times.last_time), {min_first_time_, end_time, /*is_unix=*/true}};
}

}  // namespace memtide
