#include "tools/workload/source_stream.h"

#include <algorithm>
#include <cmath>

#include "base/hash.h"

namespace memtide::bench {
namespace {

// Returns the keys of each key set, including those that drift introduces.
std::map<std::string, double> count_keys_by_set(const std::vector<Phase>& phases, const Source& source) {
  std::map<std::string, double> key_counts;
  std::map<std::string, double> total_drift;
  for (size_t index = 0; index < phases.size(); ++index) {
    const Traffic& traffic = source.traffic[index];
    double& key_count = key_counts[traffic.key_set];
    key_count = std::max<double>(key_count, traffic.uses_key_set() ? traffic.key_count : 0);
    total_drift[traffic.key_set] += traffic.drift_keys_per_second * phases[index].get_duration_seconds();
  }
  for (auto& [name, key_count] : key_counts) key_count += std::ceil(total_drift[name]);
  return key_counts;
}

double get_prefill_bytes(const Tenant& tenant, size_t source_index) {
  return source_index == 0 ? tenant.prefill_share * static_cast<double>(tenant.size_bytes) : 0;
}

// Draws no number if `probability` is 0.
bool sample_event(RandomEngine& engine, double probability) {
  return probability > 0 && sample_uniform(engine) < probability;
}

uint32_t advance_position(uint32_t& position, uint32_t count) {
  const uint32_t current = position % count;
  position = current + 1;
  return current;
}

}  // namespace

double bound_key_count(const std::vector<Phase>& phases, const Tenant& tenant, size_t source_index) {
  const Source& source = tenant.sources[source_index];
  double key_count = source.trace ? static_cast<double>(source.trace->value_sizes.size()) : 0;
  if (!source.corpus) {
    key_count += 1 + get_prefill_bytes(tenant, source_index) /
                         (tenant.key_bytes + std::ranges::min(*source.value_sizes) + kItemOverheadBytes);
  }
  for (const auto& [name, count] : count_keys_by_set(phases, source)) key_count += count;
  for (size_t index = 0; index < phases.size(); ++index) {
    const Traffic& traffic = source.traffic[index];
    const bool has_only_new_keys = traffic.pattern == Pattern::kScan || traffic.pattern == Pattern::kSession;
    const double batch_count = traffic.requests_per_second * phases[index].get_duration_seconds() *
                               (has_only_new_keys ? 1 : traffic.scan_share) / traffic.batch_size;
    if (batch_count > 0) key_count += (batch_count + 8 * std::sqrt(batch_count) + 20) * traffic.batch_size;
  }
  return key_count;
}

SourceStream::SourceStream(const std::vector<Phase>& phases, const Tenant& tenant, size_t source_index)
    : phases_(phases),
      tenant_(tenant),
      source_(tenant.sources[source_index]),
      engine_(source_index == 0 ? tenant.seed : hash_integer(source_index, tenant.seed)),
      first_cold_key_(source_.first_key) {
  if (source_.trace) first_cold_key_ += static_cast<KeyId>(source_.trace->value_sizes.size());
  for (const auto& [name, key_count] : count_keys_by_set(phases, source_)) {
    key_sets_[name] = {first_cold_key_, static_cast<uint32_t>(key_count)};
    first_cold_key_ += static_cast<uint32_t>(key_count);
  }
  plan_prefill(get_prefill_bytes(tenant, source_index));
  next_new_key_ = first_cold_key_ + prefill_cold_count_;
  begin_phase();
}

void SourceStream::plan_prefill(double prefill_bytes) {
  const auto reserve_item = [&](KeyId key) { return (prefill_bytes -= get_item_bytes(tenant_, key)) >= 0; };
  const Traffic& traffic = source_.traffic.front();
  const KeyId first_hot_key = key_sets_.at(traffic.key_set).first_key;
  const uint32_t hot_count = traffic.uses_key_set() ? traffic.key_count : 0;
  while (prefill_hot_count_ < hot_count && reserve_item(first_hot_key + prefill_hot_count_)) {
    ++prefill_hot_count_;
  }
  // A corpus has no records to spare for cold keys.
  while (!source_.corpus && reserve_item(first_cold_key_ + prefill_cold_count_)) ++prefill_cold_count_;
}

std::vector<KeyId> SourceStream::list_prefill_keys() const {
  std::vector<KeyId> keys;
  keys.reserve(prefill_cold_count_ + prefill_hot_count_);
  for (uint32_t index = 0; index < prefill_cold_count_; ++index) keys.push_back(first_cold_key_ + index);
  const KeyId first_hot_key = key_sets_.at(source_.traffic.front().key_set).first_key;
  for (uint32_t rank = prefill_hot_count_; rank-- > 0;) keys.push_back(first_hot_key + rank);
  return keys;
}

void SourceStream::begin_phase() {
  const Traffic& traffic = source_.traffic[phase_index_];
  key_set_ = &key_sets_.at(traffic.key_set);
  zipf_ = ZipfSampler(std::max(traffic.key_count, 1U), traffic.alpha);
}

void SourceStream::schedule_arrival() {
  while (phase_index_ < phases_.size()) {
    const Traffic& traffic = source_.traffic[phase_index_];
    const double end_seconds = phases_[phase_index_].end_seconds;
    const double arrival_seconds =
        traffic.requests_per_second > 0
            ? std::min(end_seconds, seconds_ + sample_exponential(
                                                   engine_, traffic.batch_size / traffic.requests_per_second))
            : end_seconds;
    key_set_->drift_offset += traffic.drift_keys_per_second * (arrival_seconds - seconds_);
    seconds_ = arrival_seconds;
    if (seconds_ < end_seconds) return;
    if (++phase_index_ < phases_.size()) begin_phase();
  }
}

bool SourceStream::generate_batch(Batch& batch) {
  if (std::exchange(needs_arrival_, false)) schedule_arrival();
  batch.requests.clear();
  if (!session_groups_.empty() && session_groups_.top().next_read_seconds < seconds_) {
    continue_sessions(batch);
    return true;
  }
  if (phase_index_ == phases_.size()) return false;
  needs_arrival_ = true;
  batch.seconds = seconds_;
  batch.phase_index = phase_index_;
  if (const Traffic& traffic = source_.traffic[phase_index_]; traffic.pattern == Pattern::kSession) {
    start_sessions(traffic, batch);
  } else {
    while (batch.requests.size() < traffic.batch_size) batch.requests.push_back(generate_request(traffic));
  }
  return true;
}

Request SourceStream::generate_request(const Traffic& traffic) {
  if (sample_event(engine_, traffic.load_share)) {
    return {get_ranked_key(advance_position(key_set_->load_position, traffic.key_count)), Operation::kSet};
  }
  Request request;
  if (traffic.pattern == Pattern::kScan || sample_event(engine_, traffic.scan_share)) {
    request.key = next_new_key_++;
  } else if (traffic.pattern == Pattern::kTrace) {
    request = source_.trace->requests[trace_position_++ % source_.trace->requests.size()];
    request.key += source_.first_key;
  } else if (traffic.pattern == Pattern::kLoop) {
    request.key = get_ranked_key(advance_position(key_set_->loop_position, traffic.key_count));
  } else {
    request.key = get_ranked_key(zipf_.sample_rank(engine_));
  }
  if (const double mutation_share = traffic.write_share + traffic.delete_share; mutation_share > 0) {
    const double draw = sample_uniform(engine_);
    if (draw < mutation_share) {
      request.operation = draw < traffic.write_share ? Operation::kSet : Operation::kDelete;
    }
  }
  return request;
}

// Each step of drift puts a new key, from the end of the key set, at rank 0 and demotes all others.
KeyId SourceStream::get_ranked_key(uint32_t rank) const {
  const auto offset = static_cast<uint32_t>(key_set_->drift_offset);
  return key_set_->first_key + (rank >= offset ? rank - offset : key_set_->key_count + rank - offset);
}

void SourceStream::start_sessions(const Traffic& traffic, Batch& batch) {
  // The keys that will be read come first.
  SessionGroup group{seconds_, &traffic, next_new_key_, 0, traffic.read_count};
  for (uint32_t index = 0; index < traffic.batch_size; ++index) {
    const KeyId key = next_new_key_++;
    if (traffic.starts_with_miss) batch.requests.push_back({key, Operation::kGet});
    if (!traffic.starts_with_miss || !source_.fills_misses) batch.requests.push_back({key, Operation::kSet});
    if (sample_event(engine_, traffic.read_share)) ++group.key_count;
  }
  if (group.key_count > 0) schedule_read(group);
}

void SourceStream::continue_sessions(Batch& batch) {
  SessionGroup group = session_groups_.top();
  session_groups_.pop();
  batch.seconds = group.next_read_seconds;
  batch.phase_index = static_cast<uint32_t>(
      std::ranges::upper_bound(phases_, batch.seconds, {}, &Phase::end_seconds) - phases_.begin());
  --group.remaining_read_count;
  for (KeyId key = group.first_key; key < group.first_key + group.key_count; ++key) {
    batch.requests.push_back({key, Operation::kGet});
  }
  for (KeyId key = group.first_key; key < group.first_key + group.key_count; ++key) {
    if (group.remaining_read_count == 0 && sample_event(engine_, group.traffic->delete_share)) {
      batch.requests.push_back({key, Operation::kDelete});
    } else if (sample_event(engine_, group.traffic->write_share)) {
      batch.requests.push_back({key, Operation::kSet});
    }
  }
  if (group.remaining_read_count > 0) schedule_read(group);
}

void SourceStream::schedule_read(SessionGroup group) {
  group.next_read_seconds +=
      group.traffic->read_delay_seconds * sample_spread(engine_, group.traffic->delay_spread);
  if (group.next_read_seconds < phases_.back().end_seconds) session_groups_.push(group);
}

}  // namespace memtide::bench
