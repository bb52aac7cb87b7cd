#include "tools/sim/search/lru_comparison.h"

#include <span>

#include "tools/workload/item_format.h"
#include "tools/workload/lru_cache.h"
#include "tools/workload/request_stream.h"

namespace memtide::sim {
namespace {

class ComparisonRun {
 public:
  ComparisonRun(const bench::Workload& workload, SurvivorPolicy survivor_policy)
      : workload_(workload),
        tenant_(workload.tenants.front()),
        result_{.name = workload.name,
                .local_bytes = tenant_.size_bytes,
                .remote_bytes = get_borrowed_bytes(workload),
                .phases = {workload.phases.size(), std::vector<MissCounts>(tenant_.sources.size())}},
        memory_bytes_(result_.local_bytes + result_.remote_bytes),
        format_(0, tenant_.key_bytes, tenant_.seed),
        cache_(workload.page_bytes, result_.local_bytes, result_.remote_bytes, tenant_.seed,
               workload.compresses_values, survivor_policy),
        small_lru_(tenant_, static_cast<uint64_t>(kSmallLruShare * memory_bytes_),
                   bench::kMemcachedItemOverheadBytes),
        equal_lru_(tenant_, memory_bytes_, bench::kMemcachedItemOverheadBytes) {}

  Comparison replay_requests() {
    bench::RequestStream stream(workload_.phases, tenant_);
    for (const bench::KeyId key : stream.list_prefill_keys()) execute_request({key, bench::Operation::kSet});
    for (bench::Batch batch; stream.generate_batch(batch);) {
      advance_time(batch);
      for (const bench::Request& request : batch.requests) execute_request(request);
    }
    result_.work = cache_.get_work();
    return std::move(result_);
  }

 private:
  struct ExpectedItem {
    uint32_t version = 0;  // Zero if the key must miss.
    uint32_t expiry_second = UINT32_MAX;
  };

  void advance_time(const bench::Batch& batch) {
    cache_.advance_time(batch.seconds);
    small_lru_.advance_time(batch.seconds);
    equal_lru_.advance_time(batch.seconds);
    second_ = static_cast<uint32_t>(batch.seconds);
    for (; phase_index_ < batch.phase_index; ++phase_index_) {
      if (workload_.phases[phase_index_].is_measured)
        turnover_end_bytes_ = equal_lru_.get_stored_bytes() + memory_bytes_;
    }
  }

  void execute_request(const bench::Request& request) {
    const bool is_small_lru_hit = small_lru_.apply_request(request);
    const bool is_equal_lru_hit = equal_lru_.apply_request(request);
    key_text_.clear();
    format_.append_key(key_text_, request.key);
    if (request.key >= expected_items_.size()) expected_items_.resize(size_t{request.key} + 1);
    if (request.operation == bench::Operation::kSet) {
      store_item(request.key);
    } else if (request.operation == bench::Operation::kDelete) {
      cache_.delete_key(key_text_);
      expected_items_[request.key] = {};
    } else {
      const MissCounts counts{1, read_item(request.key) ? 0U : 1U, is_small_lru_hit ? 0U : 1U,
                              is_equal_lru_hit ? 0U : 1U};
      result_.phases[phase_index_][bench::get_source_index(tenant_, request.key)] += counts;
      if (workload_.phases[phase_index_].is_measured) result_.total += counts;
      if (equal_lru_.get_stored_bytes() < turnover_end_bytes_) result_.first_turnover += counts;
    }
  }

  // Returns true after a hit.
  bool read_item(bench::KeyId key) {
    const std::optional<std::string> value = cache_.get_value(key_text_);
    if (!value) {
      if (bench::get_source(tenant_, key).fills_misses) store_item(key);
      return false;
    }
    const ExpectedItem& expected = expected_items_[key];
    const bench::ValueCheck check = format_.verify_value(*value, tenant_, key);
    if (check.status != bench::ValueStatus::kIntact || expected.version == 0 ||
        check.version.value_or(expected.version) != expected.version || expected.expiry_second <= second_) {
      ++result_.wrong_values;
    }
    return true;
  }

  void store_item(bench::KeyId key) {
    value_.clear();
    format_.append_value(value_, tenant_, key, ++last_version_);
    const uint32_t ttl_seconds = bench::get_source(tenant_, key).ttl_seconds;
    expected_items_[key] = {last_version_, ttl_seconds == 0 ? UINT32_MAX : second_ + ttl_seconds};
    if (cache_.set_value(key_text_, value_, ttl_seconds)) return;
    expected_items_[key] = {};
    ++result_.refused_sets;
  }

  const bench::Workload& workload_;
  const bench::Tenant& tenant_;
  Comparison result_;
  const uint64_t memory_bytes_;
  const bench::ItemFormat format_;
  SimulatedCache cache_;
  bench::LruCache small_lru_;
  bench::LruCache equal_lru_;
  std::vector<ExpectedItem> expected_items_;  // For each key.
  uint32_t last_version_ = 0;
  uint32_t second_ = 0;
  uint32_t phase_index_ = 0;
  uint64_t turnover_end_bytes_ = 0;  // The first turnover lasts until equal_lru_ has stored this much.
  std::string key_text_;             // Of the current request.
  std::string value_;
};

}  // namespace

MissCounts& MissCounts::operator+=(const MissCounts& other) {
  gets += other.gets;
  cache_misses += other.cache_misses;
  small_lru_misses += other.small_lru_misses;
  equal_lru_misses += other.equal_lru_misses;
  return *this;
}

double MissCounts::get_bound_ratio(MissBound bound) const {
  return gets == 0 ? 0 : cache_misses / (bound.factor * small_lru_misses + bound.margin * gets);
}

double MissCounts::get_equal_memory_ratio() const {
  const double margin_misses = kTypicalBound.margin * gets;
  return gets == 0 ? 1 : (cache_misses + margin_misses) / (equal_lru_misses + margin_misses);
}

uint64_t get_borrowed_bytes(const bench::Workload& workload) {
  uint64_t bytes = 0;
  for (const bench::Tenant& tenant : std::span(workload.tenants).subspan(1)) {
    if (bench::count_requests(workload.phases, tenant) == 0) bytes += tenant.size_bytes - tenant.floor_bytes;
  }
  return bytes;
}

Comparison compare_with_lru(const bench::Workload& workload, SurvivorPolicy survivor_policy) {
  return ComparisonRun(workload, survivor_policy).replay_requests();
}

}  // namespace memtide::sim
