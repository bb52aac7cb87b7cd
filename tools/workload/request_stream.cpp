#include "tools/workload/request_stream.h"

#include <algorithm>
#include <cmath>

#include "base/hash.h"

namespace memtide::bench {

uint32_t get_value_bytes(const Tenant& tenant, KeyId key) {
  if (tenant.trace && key < tenant.trace->value_sizes.size() && tenant.trace->value_sizes[key] != 0) {
    return tenant.trace->value_sizes[key];
  }
  const std::vector<uint32_t>& sizes = *tenant.value_sizes;
  return sizes[((hash_integer(key, tenant.seed) >> 32) * sizes.size()) >> 32];
}

uint32_t get_item_bytes(const Tenant& tenant, KeyId key) {
  return tenant.key_bytes + get_value_bytes(tenant, key) + kItemOverheadBytes;
}

RequestStream::RequestStream(const std::vector<Phase>& phases, const Tenant& tenant)
    : phases_(phases), tenant_(tenant), engine_(tenant.seed) {
  std::map<std::string, double> total_drift;
  for (size_t index = 0; index < phases.size(); ++index) {
    const Traffic& traffic = tenant.traffic[index];
    KeySet& key_set = key_sets_[traffic.key_set];
    key_set.key_count = std::max(key_set.key_count, traffic.uses_key_set() ? traffic.key_count : 0);
    total_drift[traffic.key_set] +=
        traffic.drift_keys_per_second * (phases[index].end_seconds - phases[index].start_seconds);
  }
  first_cold_key_ = tenant.trace ? static_cast<KeyId>(tenant.trace->value_sizes.size()) : 0;
  for (auto& [name, key_set] : key_sets_) {
    key_set.first_key = first_cold_key_;
    key_set.key_count += static_cast<uint32_t>(std::ceil(total_drift[name]));
    first_cold_key_ += key_set.key_count;
  }
  plan_prefill();
  next_scan_key_ = first_cold_key_ + prefill_cold_count_;
  begin_phase();
}

void RequestStream::plan_prefill() {
  double free_bytes = tenant_.prefill_share * static_cast<double>(tenant_.size_bytes);
  const auto reserve_item = [&](KeyId key) { return (free_bytes -= get_item_bytes(tenant_, key)) >= 0; };
  const Traffic& traffic = tenant_.traffic.front();
  const KeyId first_hot_key = key_sets_.at(traffic.key_set).first_key;
  const uint32_t hot_count = traffic.uses_key_set() ? traffic.key_count : 0;
  while (prefill_hot_count_ < hot_count && reserve_item(first_hot_key + prefill_hot_count_)) {
    ++prefill_hot_count_;
  }
  while (reserve_item(first_cold_key_ + prefill_cold_count_)) ++prefill_cold_count_;
}

std::vector<KeyId> RequestStream::list_prefill_keys() const {
  std::vector<KeyId> keys;
  keys.reserve(prefill_cold_count_ + prefill_hot_count_);
  for (uint32_t index = 0; index < prefill_cold_count_; ++index) keys.push_back(first_cold_key_ + index);
  const KeyId first_hot_key = key_sets_.at(tenant_.traffic.front().key_set).first_key;
  for (uint32_t rank = prefill_hot_count_; rank-- > 0;) keys.push_back(first_hot_key + rank);
  return keys;
}

void RequestStream::begin_phase() {
  const Traffic& traffic = tenant_.traffic[phase_index_];
  seconds_ = phases_[phase_index_].start_seconds;
  key_set_ = &key_sets_.at(traffic.key_set);
  zipf_ = ZipfSampler(std::max(traffic.key_count, 1U), traffic.alpha);
}

bool RequestStream::generate_batch(Batch& batch) {
  while (phase_index_ < phases_.size()) {
    const Traffic& traffic = tenant_.traffic[phase_index_];
    const double end_seconds = phases_[phase_index_].end_seconds;
    const double arrival_seconds =
        traffic.requests_per_second > 0
            ? seconds_ + sample_exponential(engine_, traffic.batch_size / traffic.requests_per_second)
            : end_seconds;
    key_set_->drift_offset +=
        traffic.drift_keys_per_second * (std::min(arrival_seconds, end_seconds) - seconds_);
    if (arrival_seconds < end_seconds) {
      batch.seconds = seconds_ = arrival_seconds;
      batch.phase_index = phase_index_;
      batch.requests.resize(traffic.batch_size);
      for (Request& request : batch.requests) request = generate_request(traffic);
      return true;
    }
    if (++phase_index_ < phases_.size()) begin_phase();
  }
  return false;
}

Request RequestStream::generate_request(const Traffic& traffic) {
  Request request;
  if (traffic.pattern == Pattern::kScan ||
      (traffic.scan_share > 0 && sample_uniform(engine_) < traffic.scan_share)) {
    request.key = next_scan_key_++;
  } else if (traffic.pattern == Pattern::kTrace) {
    request = tenant_.trace->requests[trace_position_++ % tenant_.trace->requests.size()];
  } else {
    request.key = generate_key(traffic);
  }
  if (const double mutation_share = traffic.write_share + traffic.delete_share; mutation_share > 0) {
    const double draw = sample_uniform(engine_);
    if (draw < mutation_share) {
      request.operation = draw < traffic.write_share ? Operation::kSet : Operation::kDelete;
    }
  }
  return request;
}

KeyId RequestStream::generate_key(const Traffic& traffic) {
  uint32_t rank = 0;
  if (traffic.pattern == Pattern::kLoop) {
    rank = key_set_->loop_position % traffic.key_count;
    key_set_->loop_position = rank + 1;
  } else {
    rank = zipf_.sample_rank(engine_);
  }
  // Each step of drift puts a new key, from the end of the key set, at rank 0 and demotes all others.
  const auto offset = static_cast<uint32_t>(key_set_->drift_offset);
  return key_set_->first_key + (rank >= offset ? rank - offset : key_set_->key_count + rank - offset);
}

}  // namespace memtide::bench
