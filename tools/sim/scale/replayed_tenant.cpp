#include "tools/sim/scale/replayed_tenant.h"

#include "base/arithmetic.h"
#include "base/hash.h"

namespace memtide::sim::scale {
namespace {

constexpr uint32_t kPageLimitFactor = 17;

}  // namespace

ReplayedTenant::ReplayedTenant(const bench::Workload& workload, const bench::Tenant& tenant,
                               uint32_t overhead_pages, const PageFlow& flow)
    : TenantModel(flow),
      workload_(workload),
      tenant_(tenant),
      overhead_pages_(overhead_pages),
      stream_(workload.phases, tenant),
      has_batch_(stream_.generate_batch(batch_)),
      expiry_queues_(tenant.sources.size()),
      estimator_(tenant.size_bytes) {}

TenantReport ReplayedTenant::make_report() {
  const auto page_limit = static_cast<uint32_t>(kPageLimitFactor * tenant_.size_bytes / workload_.page_bytes);
  CacheUsage usage = make_usage(
      static_cast<uint32_t>((get_capacity_bytes() - live_bytes_) / workload_.page_bytes), page_limit);
  usage.local_overhead_pages = static_cast<float>(overhead_pages_);
  usage.remote_overhead_pages = static_cast<float>(2 * overhead_pages_);
  usage.item_count = remote_items_.size() + local_items_.size();
  usage.live_bytes = live_bytes_;
  return make_tenant_report(estimator_, counters_, usage, page_limit, workload_.idle_age,
                            to_time_point(get_seconds()));
}

void ReplayedTenant::serve_traffic() {
  for (; needs_report(get_seconds()); has_batch_ = stream_.generate_batch(batch_)) {
    request_seconds_ = batch_.seconds;
    expire_items();
    for (const bench::Request& request : batch_.requests) serve_request(request);
  }
  request_seconds_ = get_seconds();
  expire_items();
}

void ReplayedTenant::apply_page_count() {
  evict_to_capacity(true);
  if (std::exchange(is_prefilled_, true)) return;
  for (const bench::KeyId key : stream_.list_prefill_keys()) store_item(key);
}

void ReplayedTenant::serve_request(const bench::Request& request) {
  Item& item = get_item(request.key);
  if (request.operation == bench::Operation::kSet) return store_item(request.key);
  if (request.operation == bench::Operation::kDelete) {
    remove_item(item);
    item = {};
    return record_event(request.key, KeyEvent::Kind::kDelete, nullptr);
  }
  if (item.last_use_seconds >= 0)
    max_reuse_seconds_ = std::max(max_reuse_seconds_, request_seconds_ - item.last_use_seconds);
  if (item.is_linked()) {
    ++counters_[Counter::kGetHits];
    if (item.is_remote) record_remote_hit(item.bytes);
    remove_item(item);
    insert_item(item);
    return record_event(request.key, KeyEvent::Kind::kHit, &item);
  }
  ++counters_[Counter::kGetMisses];
  if (workload_.phases[batch_.phase_index].is_measured) {
    ++outcome_.misses;
    if (item.is_unforeseen_loss) ++outcome_.unforeseen_misses;
  }
  record_event(request.key, KeyEvent::Kind::kMiss, nullptr);
  if (bench::get_source(tenant_, request.key).fills_misses) store_item(request.key);
}

void ReplayedTenant::expire_items() {
  for (auto& queue : expiry_queues_) {
    for (; !queue.empty() && queue.front().second <= request_seconds_; queue.pop_front()) {
      Item& item = get_item(queue.front().first);
      if (item.expiry != queue.front().second) continue;
      remove_item(item);
      item = {};
    }
  }
}

ReplayedTenant::Item& ReplayedTenant::get_item(bench::KeyId key) {
  if (key >= items_.size()) items_.resize(key + 1);
  return items_[key];
}

void ReplayedTenant::store_item(bench::KeyId key) {
  Item& item = get_item(key);
  remove_item(item);
  item.bytes = bench::get_item_bytes(tenant_, key);
  counters_[Counter::kStoredBytes] += item.bytes;
  const size_t source_index = bench::get_source_index(tenant_, key);
  if (const uint32_t ttl_seconds = tenant_.sources[source_index].ttl_seconds; ttl_seconds != 0) {
    item.expiry = static_cast<UnixSeconds>(request_seconds_) + ttl_seconds;
    expiry_queues_[source_index].emplace_back(key, item.expiry);
  }
  record_event(key, KeyEvent::Kind::kStore, &item);
  insert_item(item);
}

void ReplayedTenant::insert_item(Item& item) {
  item.is_remote = item.is_unforeseen_loss = false;
  item.last_use_seconds = static_cast<float>(request_seconds_);
  local_items_.push_back(item);
  live_bytes_ += item.bytes;
  local_bytes_ += item.bytes;
  evict_to_capacity(false);
}

void ReplayedTenant::remove_item(Item& item) {
  if (!item.is_linked()) return;
  live_bytes_ -= item.bytes;
  if (!item.is_remote) local_bytes_ -= item.bytes;
  auto& items = item.is_remote ? remote_items_ : local_items_;
  items.erase(items.iterator_to(item));
}

void ReplayedTenant::evict_to_capacity(bool has_lost_pages) {
  const uint64_t capacity_bytes = get_capacity_bytes();
  const uint64_t remote_capacity_bytes = uint64_t{get_remote_page_count()} * workload_.page_bytes;
  while (local_bytes_ > subtract_saturating(capacity_bytes, remote_capacity_bytes)) {
    local_items_.front().is_remote = true;
    local_bytes_ -= local_items_.front().bytes;
    remote_items_.splice(remote_items_.end(), local_items_, local_items_.begin());
  }
  while (live_bytes_ > capacity_bytes) {
    Item& oldest = remote_items_.front();
    counters_[Counter::kEvictedBytes] += oldest.bytes;
    if (has_lost_pages && uint64_t{get_page_count()} * workload_.page_bytes < tenant_.size_bytes) {
      const double idle_seconds = request_seconds_ - oldest.last_use_seconds;
      const double idle_age_seconds = to_seconds(workload_.idle_age);
      oldest.is_unforeseen_loss = idle_seconds > std::max(idle_age_seconds, max_reuse_seconds_);
      if (idle_seconds < idle_age_seconds) record_lost_item();
    }
    remove_item(oldest);
  }
}

uint64_t ReplayedTenant::get_capacity_bytes() const {
  const uint32_t overhead_pages = overhead_pages_ * (get_remote_page_count() > 0 ? 2 : 1);
  return uint64_t{subtract_saturating(get_page_count(), overhead_pages)} * workload_.page_bytes;
}

void ReplayedTenant::record_event(bench::KeyId key, KeyEvent::Kind kind, const Item* item) {
  const KeyEvent event{hash_integer(key, tenant_.seed), item != nullptr ? item->bytes : 0,
                       item != nullptr ? item->expiry : 0, kind};
  if (estimator_.is_sampled(event.hash))
    estimator_.record_events({&event, 1}, static_cast<UnixSeconds>(request_seconds_));
}

FleetModel make_fleet_model(const bench::Workload& workload, uint32_t overhead_pages) {
  FleetModel model{workload.server_count, workload.page_bytes,
                   std::ranges::find(workload.phases, true, &bench::Phase::is_measured)->start_seconds,
                   workload.get_duration_seconds()};
  for (const bench::Tenant& tenant : workload.tenants) {
    model.tenants.push_back(
        {.server_index = tenant.server_index,
         .settings = {.size_pages = static_cast<uint32_t>(tenant.size_bytes / workload.page_bytes),
                      .floor_pages = static_cast<uint32_t>(tenant.floor_bytes / workload.page_bytes),
                      .weight = tenant.weight,
                      .idle_age = workload.idle_age,
                      .uses_replicas = workload.uses_replicas},
         .seed = tenant.seed,
         .make_model = [&, overhead_pages](const PageFlow& flow) {
           return std::make_unique<ReplayedTenant>(workload, tenant, overhead_pages, flow);
         }});
  }
  return model;
}

}  // namespace memtide::sim::scale
