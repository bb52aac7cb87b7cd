#include "cache/access/read/remote_reader.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "cache/access/read/chain_reader.h"
#include "cache/command/unavailable_item.h"

namespace memtide {
namespace {

using Outcome = RemoteItems::Outcome;

// An item that keeps moving between remote pages, or whose reads keep failing, is unavailable after this many
// round trips. Required reads are normally limited by their wait instead.
constexpr uint32_t kMaxReadRounds = 3;
constexpr uint32_t kMaxRequiredReadRounds = 32;
// A longer value takes several round trips. One would outlast the read timeout, and delay all other reads.
constexpr size_t kMaxChainRoundBytes = kMiB;
// A copy that waits for space can lose what it has read ahead.
constexpr size_t kMaxCopyRoundBytes = 512 * kKiB;

bool reads_record(const Operation& operation, const Segment& segment) {
  // The directory alone would refuse the add that refills an unreadable item, for as long as it lists that.
  if (operation.opcode == Opcode::kAdd) return segment.has_unreadable_record;
  if (get_record_use(operation) == RecordUse::kMarks) return segment.has_marked_record;
  return reads_remote_record(operation);
}

}  // namespace

void RemoteReader::start_remote_reads(std::span<const Operation> operations, size_t max_bytes,
                                      PageReader& reader, std::function<void()> on_complete) {
  // The first operation has just examined its chain, if it has one.
  const Chain* kept_chain = context_.thread.chains.empty() ? nullptr : context_.thread.chains.back().get();
  if (kept_chain != nullptr && streams_chain(operations.front(), *kept_chain)) kept_chain = nullptr;
  context_.remote_items.start_round(kept_chain, context_.now);
  context_.remote_items.reserve_reads(std::ranges::count_if(
      operations, [](const Operation& operation) { return operation.get_remote_size_bound() > 0; }));
  add_partial_value_reads(operations.front());
  for (const Operation& operation : operations) {
    const bool is_first = &operation == operations.data();
    if (!is_first && context_.remote_items.get_round_bytes() + operation.get_remote_size_bound() > max_bytes)
      break;
    if (!reads_remote_record(operation) && operation.opcode != Opcode::kAdd) continue;
    const bool is_required = waits_for_unavailable_item(operation);
    context_.remote_items.set_required(is_required);
    for (Candidates candidates = store_.get_index().find_candidates(operation.hash);
         candidates.find_next();) {
      const IndexEntry entry = candidates.get_entry();
      if (!entry.is_chain()) {
        if (store_.get_log().get_address(entry.segment) != nullptr) continue;
        const Segment& segment = store_.get_log().get_segment(entry.segment);
        if (reads_record(operation, segment) && can_read(&segment, is_required))
          context_.remote_items.add_record_read(store_.get_log(), segment,
                                                store_.get_geometry().get_offset(entry));
      } else if (needs_current_value(operation) || operation.opcode == Opcode::kAdd) {
        const std::scoped_lock guard(store_.get_index().get_lock(operation.hash));
        Chain& chain = store_.get_chain(entry);
        if (store_.get_index().find_slot(operation.hash, entry) == nullptr || chain.key != operation.key)
          continue;
        if (extends_chain(operation, chain, store_)) continue;
        const bool is_streamed = streams_chain(operation, chain);
        add_chunk_reads(chain,
                        is_streamed && is_first ? context_.write_state.count_copied_source_bytes(chain) : 0,
                        context_.remote_items.get_round_bytes() +
                            (is_streamed ? kMaxCopyRoundBytes : kMaxChainRoundBytes),
                        is_required, /*skips_intact_segments=*/operation.opcode == Opcode::kAdd);
      }
    }
  }
  context_.remote_items.start_reads(reader, std::move(on_complete));
}

// Only a partial value that is copied is read.
void RemoteReader::add_partial_value_reads(const Operation& operation) {
  Chain* partial_value = operation.get_value().chain;
  if (partial_value == nullptr) return;
  const std::scoped_lock guard(store_.get_index().get_lock(operation.hash));
  if (!is_concatenation(operation) && !store_.is_lost(*partial_value)) return;
  context_.remote_items.set_required(true);
  add_chunk_reads(*partial_value, context_.write_state.count_copied_operand_bytes(),
                  context_.remote_items.get_round_bytes() + kMaxCopyRoundBytes, /*is_required=*/true);
}

void RemoteReader::start_value_read(Chain& chain, uint32_t offset, size_t max_bytes, PageReader& reader,
                                    std::function<void()> on_complete) {
  context_.remote_items.start_round(nullptr, context_.now);
  context_.remote_items.set_required(true);  // The reply has begun.
  {
    const std::scoped_lock guard(store_.get_index().get_lock(chain.hash));
    add_chunk_reads(chain, offset, max_bytes, /*is_required=*/true);
  }
  context_.remote_items.start_reads(reader, std::move(on_complete));
}

bool RemoteReader::can_read(const Segment* segment, bool is_required) const {
  if (segment == nullptr || segment->state != SegmentState::kRemote) return false;
  if (!is_required && context_.is_shedding) return false;
  const Lender& lender = *store_.get_log().choose_remote_location(*segment, context_.now).lender;
  return lender.holds_pages(context_.now) &&
         (!lender.is_suspect() || ((is_required || lender.is_upgrading(context_.now)) &&
                                   !lender.is_silent() && context_.remote_items.can_wait()));
}

// Requires the shard's lock.
void RemoteReader::add_chunk_reads(Chain& chain, uint32_t offset, size_t max_bytes, bool is_required,
                                   bool skips_intact_segments) {
  const bool has_kept_chunks = context_.remote_items.has_kept_chunks();
  for (const Chunk& chunk : std::span(chain.find_chunk(offset), chain.chunks.end())) {
    const Segment* segment = store_.get_log().find_remote_segment(chunk.get_segment());
    if (!can_read(segment, is_required) || (skips_intact_segments && !segment->has_unreadable_record))
      continue;
    if (has_kept_chunks && !context_.remote_items.find_value(chain, chunk.value_offset).empty()) continue;
    context_.remote_items.add_chunk_read(store_.get_log(), *segment, chain, chunk);
    if (context_.remote_items.get_round_bytes() >= max_bytes) break;
  }
}

void RemoteReader::examine_remote_record(const Operation& operation, Lookup& lookup, Item& item) {
  const Segment& segment = store_.get_log().get_segment(lookup.entry.segment);
  const Log& log = store_.get_log();
  if (segment.state != SegmentState::kRemote || !log.is_live(segment)) {
    lookup.loss_cause = store_.find_loss_cause(lookup.entry);
    return;
  }
  const uint32_t offset = store_.get_geometry().get_offset(lookup.entry);
  const DirectoryRecord listed = log.get_directories().find_record(segment, offset).value();
  if (listed.digest != store_.make_key_digest(operation.key, operation.hash)) return;
  lookup.state = Lookup::State::kFound;
  if (reads_record(operation, segment) && !has_expired(listed.expiry, context_.unix_now)) {
    Record record;
    const Outcome outcome =
        context_.remote_items.find_record(log, context_.thread.sealer, segment, offset, record);
    if (outcome == Outcome::kVerified) {
      // Another key with the same digest counts as this one to a write, and so must be a miss to a read.
      if (record.get_key() != operation.key) lookup.state = Lookup::State::kUnreadable;
      record.decode_item(item);
      listed.update_item(item);
      lookup.is_remote = true;
      return;
    }
    examine_unread_part(segment, outcome, waits_for_unavailable_item(operation), lookup);
    const bool needs_record =
        operation.opcode != Opcode::kAdd && get_record_use(operation) != RecordUse::kFieldsIfReadable;
    if (lookup.state != Lookup::State::kUnavailable || needs_record) return;
    lookup.state = Lookup::State::kFound;
  } else if (!log.choose_remote_location(segment, context_.now).lender->holds_pages(context_.now)) {
    lookup.state = Lookup::State::kUnreadable;
    lookup.loss_cause = Cause::kLenderLost;
  }
  item = {.key = operation.key, .expiry = listed.expiry};
  lookup.unread_bytes =
      subtract_saturating<uint32_t>(listed.stored_bytes - kSealTagBytes, Record::get_encoded_size(item, 0));
}

void RemoteReader::examine_unread_part(const Segment& segment, Outcome outcome, bool is_required,
                                       Lookup& lookup) {
  lookup.lender = store_.get_log().choose_remote_location(segment, context_.now).lender;
  is_required |= lookup.lender->is_upgrading(context_.now) && !context_.is_shedding;
  if (outcome == Outcome::kDamagedCopy) {
    context_.thread.add_count(Counter::kChecksumFailures);
    outcome = Outcome::kNotRequested;
  }
  if (outcome == Outcome::kDamaged || outcome == Outcome::kFenced ||
      !lookup.lender->holds_pages(context_.now)) {
    lookup.state = Lookup::State::kUnreadable;
    segment.has_unreadable_record = true;
    lookup.loss_cause = outcome == Outcome::kFenced ? Cause::kRecalled : Cause::kLenderLost;
    if (outcome == Outcome::kDamaged) lookup.loss_cause = Cause::kCorrupted;
  } else if ((outcome == Outcome::kNotRequested || is_required) && can_read(&segment, is_required) &&
             context_.remote_items.get_round_count() <
                 (is_required ? kMaxRequiredReadRounds : kMaxReadRounds)) {
    lookup.state = Lookup::State::kNeedsRead;
    return;
  } else {
    lookup.state = Lookup::State::kUnavailable;
  }
  context_.thread.add_count(outcome == Outcome::kDamaged ? Counter::kChecksumFailures
                                                         : Counter::kRemoteReadFailures);
}

Status RemoteReader::wait_for_lender(Lender& lender) {
  if (!lender.get_outage_wait().try_subscribe(context_.waiters)) {
    return context_.remote_items.get_round_count() < kMaxRequiredReadRounds ? Status::kNeedsRemoteRead
                                                                            : Status::kNotFound;
  }
  context_.remote_items.reset_round_count();
  context_.has_lender_waiter = true;
  return Status::kWouldBlock;
}

}  // namespace memtide
