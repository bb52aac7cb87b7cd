#include "tools/bench/throughput/round_session.h"

#include <algorithm>
#include <limits>

namespace memtide::bench {
namespace {

// A prime above every key count. It scatters the popular keys over the order in which keys were stored.
constexpr uint64_t kScatterMultiplier = 4'294'967'291;
// No sequence changes its number of digits, which would make memcached pad it.
constexpr uint64_t kInitialCounter = 5000;

}  // namespace

const ItemFormat& get_dataset_format() {
  static const ItemFormat kFormat(0, kDatasetKeyBytes, 0);
  return kFormat;
}

RoundSession::RoundSession(const Dataset& dataset, const LoadShape& shape, uint32_t connection_index,
                           RandomEngine& engine, RoundCounters& counters)
    : dataset_(dataset),
      shape_(shape),
      connection_index_(connection_index),
      engine_(engine),
      counters_(counters),
      zipf_(dataset.key_count, shape.alpha),
      next_prefill_key_(uint64_t{connection_index} + (shape.adds_keys ? dataset.key_count : 0)),
      prefill_end_key_(shape.adds_keys ? std::numeric_limits<KeyId>::max() : dataset.key_count) {}

bool RoundSession::start_round() {
  next_slot_ = 0;
  if (!missed_keys_.empty()) {
    slots_.clear();
    for (const KeyId key : missed_keys_)
      append_slot_request(slots_.emplace_back(Slot{key, Verb::kSet}), Payload::kWhole);
    missed_keys_.clear();
    return true;
  }
  if (next_step_ == 0) choose_keys();
  const Step step = shape_.steps[next_step_];
  next_step_ = (next_step_ + 1) % shape_.steps.size();
  if (shape_.is_multi_get) output_ += "get";
  for (Slot& slot : slots_) {
    slot.verb = shape_.set_share > 0 && sample_uniform(engine_) < shape_.set_share ? Verb::kSet : step.verb;
    if (shape_.is_multi_get) {
      get_dataset_format().append_key(output_ += ' ', slot.key);
    } else {
      append_slot_request(slot, step.payload);
    }
  }
  if (shape_.is_multi_get) output_ += "\r\n";
  return !slots_.empty();
}

void RoundSession::choose_keys() {
  slots_.clear();
  if (shape_.is_prefill) {
    for (; slots_.size() < shape_.depth && next_prefill_key_ < prefill_end_key_;
         next_prefill_key_ += shape_.connection_count) {
      slots_.push_back({static_cast<KeyId>(next_prefill_key_)});
    }
  } else if (shape_.steps.size() > 1) {
    const uint32_t own_key_count = std::max(dataset_.key_count / shape_.connection_count, 1U);
    const uint64_t first = engine_() % own_key_count;
    for (uint64_t index = first; slots_.size() < std::min(shape_.depth, own_key_count); ++index) {
      const uint64_t own_key = index * kScatterMultiplier % own_key_count;
      slots_.push_back({static_cast<KeyId>(own_key * shape_.connection_count + connection_index_)});
    }
  } else {
    while (slots_.size() < shape_.depth) {
      slots_.push_back(
          {static_cast<KeyId>(zipf_.sample_rank(engine_) * kScatterMultiplier % dataset_.key_count)});
    }
  }
}

void RoundSession::append_slot_request(Slot& slot, Payload payload) {
  key_buffer_.clear();
  value_buffer_.clear();
  get_dataset_format().append_key(key_buffer_, slot.key);
  if (payload == Payload::kCounter) {
    slot.number = kInitialCounter;
    value_buffer_ = std::to_string(slot.number);
  } else if (is_storage(slot.verb)) {
    get_dataset_format().append_value(value_buffer_, slot.key, 0, dataset_.value_bytes);
    if (payload == Payload::kHead) value_buffer_.resize(dataset_.value_bytes / 2);
    if (payload == Payload::kTail) value_buffer_.erase(0, dataset_.value_bytes / 2);
  }
  append_request(output_, shape_.protocol, {slot.verb, key_buffer_, value_buffer_, slot.number});
}

Result<size_t> RoundSession::consume_replies(std::string_view input) {
  size_t consumed_bytes = 0;
  for (WireReply reply; consumed_bytes < input.size(); consumed_bytes += reply.total_bytes) {
    const std::string_view rest = input.substr(consumed_bytes);
    if (is_round_pending()) {
      const Verb verb = slots_[is_in_text_retrieval_ ? retrieval_end_slot_ - 1 : next_slot_].verb;
      const ParseStatus status = parse_reply(rest, shape_.protocol, verb, reply);
      if (status == ParseStatus::kIncomplete) break;
      if (status == ParseStatus::kComplete && (shape_.protocol != Protocol::kText || !is_retrieval(verb))) {
        complete_slot(reply);
        continue;
      }
      if (status == ParseStatus::kComplete && process_text_retrieval(reply)) continue;
    }
    return tl::unexpected(describe_unexpected_reply(rest));
  }
  return consumed_bytes;
}

bool RoundSession::process_text_retrieval(const WireReply& reply) {
  if (reply.outcome == Outcome::kFailure) return false;
  if (!is_in_text_retrieval_) retrieval_end_slot_ = shape_.is_multi_get ? slots_.size() : next_slot_ + 1;
  is_in_text_retrieval_ = reply.outcome == Outcome::kSuccess;
  while (next_slot_ < retrieval_end_slot_) {
    if (is_in_text_retrieval_ && get_dataset_format().matches_key(reply.key, slots_[next_slot_].key)) {
      complete_slot(reply);
      return true;
    }
    complete_slot({.outcome = Outcome::kMiss});
  }
  return !is_in_text_retrieval_;
}

void RoundSession::complete_slot(const WireReply& reply) {
  Slot& slot = slots_[next_slot_++];
  ++counters_.operations;
  if (reply.outcome == Outcome::kFailure) {
    ++counters_.failures;
  } else if (reply.outcome == Outcome::kMiss) {
    ++counters_.misses;
    if (shape_.fills_misses) missed_keys_.push_back(slot.key);
  } else if (is_retrieval(slot.verb)) {
    ++counters_.hits;
    slot.number = reply.number;
    const ValueStatus status =
        get_dataset_format().verify_value(reply.value, slot.key, dataset_.value_bytes).status;
    if (status != ValueStatus::kIntact) ++counters_.wrong_values;
  } else if (is_arithmetic(slot.verb)) {
    slot.number = slot.verb == Verb::kIncrement ? slot.number + 1 : slot.number - 1;
    if (reply.number != slot.number) ++counters_.wrong_values;
  }
}

}  // namespace memtide::bench
