#include "frontend/session/write_sequencer.h"

#include <algorithm>
#include <vector>

namespace memtide {
namespace {

// Bounds the time of one register_writes, and of the table's lock, to about 100 microseconds.
constexpr size_t kScanRequestCount = 512;

// Its reply shows nothing of the item.
bool is_plain_set(const Request& request, const Operation& operation) {
  return operation.opcode == Opcode::kSet && operation.options == nullptr && !request.returns_flags &&
         (!request.is_binary || request.is_quiet);
}

bool is_replacement(const Operation& operation) {
  return operation.opcode == Opcode::kSet || operation.opcode == Opcode::kReplace ||
         operation.opcode == Opcode::kDelete;
}

// A delete brings back no value, and a CAS token makes the write fail or marks its value as stale.
bool may_restore_value(const Operation& operation) {
  return operation.opcode >= Opcode::kSet && operation.opcode != Opcode::kDelete &&
         (operation.options == nullptr || !operation.options->expected_cas);
}

}  // namespace

void WriteSequencer::record_read(TimePoint arrival_time, bool has_peer_closed) {
  arrival_time_ = arrival_time;
  if (std::exchange(is_idle_, false))
    has_late_request_ = has_peer_closed && arrival_time >= last_request_time_ + kMinAbandonedDelay;
}

void WriteSequencer::record_requests(size_t request_count, TimePoint now) {
  if (request_count == 0) return;
  executed_count_ += request_count;
  last_request_time_ = now;
  has_late_request_ = false;
}

void WriteSequencer::finish_call(size_t consumed_bytes, bool is_idle) {
  client_.remove_writes(executed_count_);
  is_idle_ = is_idle && executed_count_ > 0;
  scan_.record_execution(consumed_bytes, executed_count_);
}

bool WriteSequencer::register_writes(std::string_view input, const DecoderState& decoder, RequestBatch& batch,
                                     const Registration& registration, size_t max_table_bytes) {
  // The last quarter of the table is for each connection's reserved writes, whatever the others take.
  constexpr size_t kReservedWriteCount = PendingWrites::kReservedWriteCount;
  const bool uses_reserve = tenant_.pending_writes.get_byte_count() >= max_table_bytes / 4 * 3;
  if (uses_reserve && (client_.get_write_count() >= kReservedWriteCount ||
                       tenant_.pending_writes.get_reserved_byte_count() >= max_table_bytes / 4)) {
    client_.add_writes({}, registration);
    return false;
  }
  InputScan::Position& scan = scan_.get_position(decoder, executed_count_);
  std::vector<PendingWrites::Write> writes;
  const auto add_request = [&](const Request& request, const Operation& operation, bool is_complete) {
    if (!request.is_quiet) reply_end_ = scan.request_index + 1;
    if (request.type == RequestType::kFlush ||
        (operation.opcode != Opcode::kNone && !is_plain_set(request, operation)))
      barrier_end_ = std::max(barrier_end_, scan.request_index + 1);
    if (!is_ordered_write(operation) || scan.request_index < registered_end_) return;
    writes.push_back({tenant_.cache->hash_key(operation.key), scan.request_index, is_replacement(operation),
                      is_complete && barrier_end_ <= executed_count_});
    registered_end_ = scan.request_index + 1;
  };
  batch.clear();
  const size_t request_count = uses_reserve ? kReservedWriteCount : kScanRequestCount;
  scan.offset +=
      decode_requests(scan.decoder, input.substr(std::min(scan.offset, input.size())), batch, request_count);
  for (size_t index = 0; index < batch.size(); ++index, ++scan.request_index)
    add_request(batch.get_requests()[index], batch.get_operations()[index], /*is_complete=*/true);
  bool has_more = batch.size() == request_count;
  if (!has_more && scan.decoder.value_bytes > 0 && scan.offset < input.size()) {
    add_request(batch.get_staged_request(), batch.get_staged_operation(), /*is_complete=*/false);
    // The decoder does not pass a value that is partly in the log, so the scan discards the rest of it.
    has_more = scan.decoder.streamed_bytes > 0;
    if (has_more) {
      ++scan.request_index;
      scan.offset += scan.decoder.value_offset;
      scan.decoder.discard_streamed_value();
    }
  }
  batch.clear();
  may_be_abandoned_ |= registration.is_unordered && reply_end_ > executed_count_;
  may_be_abandoned_ &= !scan.decoder.is_closed;
  client_.add_writes(writes, registration);
  return has_more;
}

void WriteSequencer::withdraw_writes() {
  client_.remove_writes(UINT64_MAX);
  registered_end_ = 0;
  restart_scan();
}

std::optional<SavedWrites> WriteSequencer::save_writes() const {
  if (!has_registered_writes()) return std::nullopt;
  SavedWrites saved = client_.save_writes(executed_count_);
  saved.may_be_abandoned = may_be_abandoned_;
  return saved;
}

// The next scan starts at the first request, and registers only the writes after these.
bool WriteSequencer::restore_writes(const SavedWrites& saved) {
  if (!client_.restore_writes(saved)) return false;
  registered_end_ = uint64_t{saved.batches.back().writes.back().request_offset} + 1;
  may_be_abandoned_ = saved.may_be_abandoned;
  return true;
}

WriteSequencer::WriteDecision WriteSequencer::admit_among_writes(const Operation& operation, size_t offset) {
  using Admission = PendingWrites::Admission;
  const Admission admission =
      client_.admit_write(operation.hash, executed_count_ + offset, arrival_time_,
                          operation.opcode == Opcode::kSet && may_restore_value(operation));
  if (admission == Admission::kWait) return WriteDecision::kWait;
  if (admission == Admission::kSupersede) return WriteDecision::kSupersede;
  if (admission == Admission::kSkip) return WriteDecision::kSkip;
  return admission == Admission::kConflict && may_be_abandoned_ && may_restore_value(operation)
             ? WriteDecision::kInvalidate
             : WriteDecision::kExecute;
}

bool WriteSequencer::is_superseded(CacheAccess& access, const Request& request,
                                   const Operation& operation) const {
  if (operation.opcode != Opcode::kSet || request.is_quiet || !may_restore_value(operation)) return false;
  const TimePoint change_time =
      std::max(access.find_write_time(operation), tenant_.recent_deletes.get_delete_time(operation.hash));
  return change_time > last_request_time_ + CacheAccess::kMaxWriteTimeError;
}

}  // namespace memtide
