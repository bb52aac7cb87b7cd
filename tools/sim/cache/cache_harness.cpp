#include "tools/sim/cache/cache_harness.h"

#include <cstring>
#include <numeric>
#include <stdexcept>
#include <utility>

#include "base/arithmetic.h"

namespace memtide {

CacheHarness::CacheHarness(const HarnessOptions& options, std::shared_ptr<MetadataBudget> metadata_budget)
    : arena_(options.page_bytes, (options.can_move ? 2 : 1) * (options.local_pages + options.spare_pages)),
      network_(options.seed),
      estimator_(std::make_unique<CurveEstimator>(uint64_t{options.page_bytes} * options.local_pages)),
      released_local_pages_(options.spare_pages),
      leased_pages_(kLenderCount + options.extra_racks.size()),
      image_pages_(options.can_move ? arena_.get_max_page_count() / 2 : 0) {
  std::iota(image_pages_.rbegin(), image_pages_.rend(), image_pages_.size());
  std::iota(released_local_pages_.begin(), released_local_pages_.end(), options.local_pages);
  cache_options_ = {.size_pages = options.local_pages,
                    .worker_count = options.worker_count,
                    .maintenance_thread_count = options.job_thread_count,
                    .slots_per_job_thread = 1,
                    .secret = options.seed,
                    .runs_in_virtual_time = true,
                    .survivor_policy = options.survivor_policy,
                    .metadata_budget = std::move(metadata_budget)};
  cache_options_.callbacks.request_maintenance = [this] { is_maintenance_requested_ = true; };
  cache_options_.callbacks.return_local_pages = [this](const std::vector<PageIndex>& pages) {
    const std::scoped_lock lock(mutex_);
    for (const PageIndex page : pages) std::memset(arena_.get_page(page), 0xA5, arena_.get_page_bytes());
    released_local_pages_.insert(released_local_pages_.end(), pages.begin(), pages.end());
  };
  cache_options_.callbacks.return_remote_pages = [this](const std::vector<RemotePage>& pages) {
    const std::scoped_lock lock(mutex_);
    for (const RemotePage& page : pages) leased_pages_[page.lender->get_incarnation() - 1].erase(page.page);
  };
  cache_options_.callbacks.find_lender = [this](Incarnation lender) { return lenders_.at(lender - 1); };
  std::vector<PageIndex> pages(options.local_pages);
  std::iota(pages.begin(), pages.end(), 0);
  cache_ = std::make_unique<Cache>(cache_options_, pages, arena_, network_, *estimator_);
  cache_->set_compression_enabled(options.compresses_values);
  cache_->set_max_value_bytes(std::min(64 * kMiB, uint64_t{options.page_bytes} * options.local_pages / 2));
  for (Incarnation lender = 1; lender <= kLenderCount; ++lender) {
    lenders_.push_back(std::make_shared<Lender>(lender, "lender"));
    lenders_.back()->set_lease_deadline(TimePoint::max());
    lease_pages(lender, options.remote_pages / kLenderCount);
  }
  for (const std::string_view rack : options.extra_racks) {
    lenders_.push_back(std::make_shared<Lender>(lenders_.size() + 1, "lender", std::string(rack)));
    lenders_.back()->set_lease_deadline(TimePoint::max());
  }
}

std::vector<RemotePage> CacheHarness::take_unleased_pages(Incarnation lender, uint32_t page_count) {
  const std::scoped_lock lock(mutex_);
  std::vector<RemotePage> pages;
  for (PageIndex page = 0; pages.size() < page_count; ++page) {
    if (!leased_pages_[lender - 1].try_emplace(page, next_generation_).second) continue;
    pages.push_back({lenders_[lender - 1], page, next_generation_++});
  }
  return pages;
}

void CacheHarness::lease_pages(Incarnation lender, uint32_t page_count) {
  const std::scoped_lock tracker_lock(tracker_mutex_);
  cache_->add_remote_pages(take_unleased_pages(lender, page_count));
}

void CacheHarness::lease_replica_pages(Incarnation lender, uint32_t page_count) {
  const std::scoped_lock tracker_lock(tracker_mutex_);
  cache_->add_replica_pages(take_unleased_pages(lender, page_count));
}

uint32_t CacheHarness::count_leased_pages(Incarnation lender) const {
  const std::scoped_lock lock(mutex_);
  return leased_pages_[lender - 1].size();
}

void CacheHarness::recall_pages(Incarnation lender, uint32_t page_count, Cause cause) {
  const std::scoped_lock tracker_lock(tracker_mutex_);
  std::vector<PageIndex> pages;
  {
    const std::scoped_lock lock(mutex_);
    std::map<PageIndex, LeaseGeneration>& leased = leased_pages_[lender - 1];
    while (pages.size() < page_count && !leased.empty())
      pages.push_back(leased.extract(leased.begin()).key());
  }
  cache_->drop_remote_pages(lender, pages, cause);
}

void CacheHarness::release_local_pages(uint32_t page_count) {
  const std::scoped_lock tracker_lock(tracker_mutex_);
  cache_->set_target_page_count(subtract_saturating(cache_->get_target_page_count(), page_count));
}

void CacheHarness::restore_local_pages() {
  const std::scoped_lock tracker_lock(tracker_mutex_);
  std::unique_lock lock(mutex_);
  const std::vector<PageIndex> pages = std::exchange(released_local_pages_, {});
  lock.unlock();
  cache_->add_local_pages(pages);
}

size_t CacheHarness::get_released_local_count() const {
  const std::scoped_lock lock(mutex_);
  return released_local_pages_.size();
}

std::vector<std::string> CacheHarness::save_manifest() const {
  return TenantManifest::save_tenant(*cache_, *estimator_);
}

Result<> CacheHarness::restore_manifest(const std::vector<std::string>& parts) {
  return replace_cache(parts, nullptr).map([&] { cache_->release_restored_chains(); });
}

Result<> CacheHarness::replace_cache(const std::vector<std::string>& parts,
                                     const TenantManifest::Relocation* relocation) {
  const std::vector<std::string_view> views(parts.begin(), parts.end());
  return TenantManifest::open_manifest(views).and_then([&](const TenantManifest& manifest) {
    CacheOptions options = cache_options_;
    options.secret = manifest.get_header().secret;
    auto estimator = std::make_unique<CurveEstimator>(uint64_t{arena_.get_page_bytes()} * options.size_pages);
    auto cache = std::make_unique<Cache>(options, std::span<const PageIndex>(), arena_, network_, *estimator);
    return manifest.restore_tenant(*cache, *estimator, relocation).map([&] {
      copier_.reset();
      cache_ = std::move(cache);
      estimator_ = std::move(estimator);
      is_maintenance_requested_ = true;
    });
  });
}

size_t CacheHarness::copy_slots(size_t slot_count) {
  if (!copier_) {
    copier_.emplace(*cache_);
    copied_slot_count_ = round_slot_count_ = 0;
  }
  if (copied_slot_count_ == round_slot_count_) {
    round_slot_count_ = copier_->start_round();
    copied_slot_count_ = 0;
  }
  size_t byte_count = 0;
  for (; slot_count > 0 && copied_slot_count_ < round_slot_count_; --slot_count) {
    const std::string changes = copier_->encode_changes(copied_slot_count_++);
    if (const Result<> applied = SlotCopier::apply_changes(changes, arena_, image_pages_); !applied)
      throw std::logic_error(applied.error());
    byte_count += changes.size();
  }
  return byte_count;
}

Result<> CacheHarness::finish_move(const MoveOptions& options) {
  copy_slots(SIZE_MAX);
  copy_slots(SIZE_MAX);
  TenantManifest::Relocation relocation{.steady_clock_shift = options.steady_clock_shift};
  for (const auto& [page, position] : copier_->get_page_positions())
    relocation.page_map[page] = image_pages_.at(position);
  const uint32_t target_count = cache_->get_target_page_count();
  return replace_cache(save_manifest(), &relocation).map([&] {
    steady_clock_shift_ += options.steady_clock_shift;
    network_.set_time(get_time());
    released_local_pages_.clear();
    cache_->finish_arrival(image_pages_, transfer_leases(options));
    cache_->release_restored_chains();
    cache_->set_target_page_count(target_count);
    for (PageIndex& page : image_pages_) {
      page = (page + image_pages_.size()) % arena_.get_max_page_count();
      std::memset(arena_.get_page(page), 0xA5, arena_.get_page_bytes());
    }
  });
}

std::vector<AdoptedPage> CacheHarness::transfer_leases(const MoveOptions& options) {
  std::vector<AdoptedPage> adopted;
  for (std::shared_ptr<Lender>& lender : lenders_) {
    const Incarnation incarnation = lender->get_incarnation();
    lender->set_lease_deadline(TimePoint::min());
    lender = std::make_shared<Lender>(incarnation, lender->get_address(), lender->get_rack());
    lender->set_lease_deadline(TimePoint::max());
    if (incarnation == options.lost_lender) leased_pages_[incarnation - 1].clear();
    for (auto& [page, generation] : leased_pages_[incarnation - 1]) {
      const LeaseGeneration old_generation = std::exchange(generation, next_generation_++);
      adopted.push_back({{lender, page, generation}, old_generation, !options.promotes_replicas});
    }
  }
  return adopted;
}

void CacheHarness::finish_maintenance() {
  is_maintenance_requested_ = false;
  while (run_maintenance_step() || network_.deliver_transfer()) {
  }
}

bool CacheHarness::run_maintenance_step() {
  const MaintenanceStatus status = cache_->run_maintenance(get_time(), get_unix_time());
  return status == MaintenanceStatus::kWorking ||
         (status == MaintenanceStatus::kPolling && !cache_->has_stalled_writer());
}

void CacheHarness::serve_blocked_client() {
  if (!run_maintenance_step() && !network_.deliver_transfer() && cache_->has_stalled_writer()) {
    advance_time(std::chrono::milliseconds(1));
  }
}

void TestClient::start_batch(std::span<Operation> operations) {
  operations_ = operations;
  replies_.clear();
}

bool TestClient::resume_batch() {
  const Status status = execute_batch();
  if (status == Status::kWouldBlock) harness_.serve_blocked_client();
  return status == Status::kOk;
}

void TestClient::discard_state() {
  reader_.deliver_reads();
  state_.clear();
}

Status TestClient::execute_batch() {
  reader_.deliver_reads();
  CacheAccess access(harness_.get_cache(), worker_index_, state_, harness_.get_time(),
                     harness_.get_unix_time());
  access.prepare_operations(operations_);
  for (; !operations_.empty(); operations_ = operations_.subspan(1)) {
    const OperationResult result = access.execute_operation(operations_.front());
    if (result.status == Status::kNeedsRemoteRead)
      access.start_remote_reads(operations_, 2 * kMiB, reader_, [] {});
    if (result.status == Status::kNeedsRemoteRead || result.status == Status::kWouldBlock)
      return result.status;
    const Item item = result.status == Status::kOk ? result.item : Item{};
    Reply reply{result.status, std::string(item.value), item.cas, item.client_flags, item.expiry};
    if (item.chain != nullptr && needs_current_value(operations_.front())) {
      reply.value.reserve(item.chain_bytes);
      for (std::string_view piece;
           reply.value.size() < item.chain_bytes &&
           access.read_value(*item.chain, reply.value.size(), {&piece, 1}).status == Status::kOk;) {
        reply.value += piece.substr(0, item.chain_bytes - reply.value.size());
      }
    }
    reply.is_truncated = reply.value.size() < item.get_value_bytes();
    reply.was_unavailable = result.was_unavailable;
    replies_.push_back(std::move(reply));
  }
  state_.clear();
  return Status::kOk;
}

Reply TestClient::execute_operation(Operation operation) {
  start_batch({&operation, 1});
  while (!resume_batch()) {
  }
  return std::move(replies_.front());
}

std::optional<std::string> TestClient::get(std::string_view key) {
  Reply reply = execute_operation({.opcode = Opcode::kGet, .key = key});
  if (reply.status != Status::kOk) return std::nullopt;
  return std::move(reply.value);
}

Status TestClient::set(std::string_view key, std::string_view value, ClientExpiry expiry) {
  const Status status =
      execute_operation({.opcode = Opcode::kSet, .key = key, .value = value, .expiry = expiry}).status;
  harness_.finish_requested_maintenance();
  return status;
}

void TestClient::flush_items(ClientExpiry delay) {
  CacheAccess(harness_.get_cache(), worker_index_, state_, harness_.get_time(), harness_.get_unix_time())
      .flush_items(delay);
}

}  // namespace memtide
