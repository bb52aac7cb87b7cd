#include "tools/sim/faults/server_process.h"

#include "tools/sim/faults/violation.h"

namespace memtide::sim {

using namespace std::chrono_literals;

ServerProcess::ServerProcess(Environment environment, const TrackerOptions& options,
                             std::unique_ptr<MarketPolicy> policy)
    : environment_(std::move(environment)),
      clock_base_(environment_.random.draw_duration({}, 1000h)),  // Clocks share no origin.
      clock_base_time_(environment_.events.get_time()),
      options_(options),
      tracker_(std::in_place, options, std::move(policy), clock_base_) {
  connect_tracker();
}

void ServerProcess::connect_tracker() {
  tracker_->set_replica_lister([this](TenantId tenant, Incarnation first_lender, uint32_t max_page_count) {
    const ModelCache* cache = find_cache(tenant);
    return cache == nullptr ? PagesByLender()
                            : cache->get_replicas().list_pages(first_lender, max_page_count);
  });
}

void ServerProcess::run_step(Step step) {
  if (is_paused_) {
    deferred_steps_.push_back(std::move(step));
    return;
  }
  step(*tracker_, get_local_time());
  for (const Effect& effect : tracker_->take_effects()) {
    std::visit([this](const auto& alternative) { this->apply_effect(alternative); }, effect);
  }
  schedule_tick();
  environment_.after_step();
}

void ServerProcess::upgrade_tracker(std::unique_ptr<MarketPolicy> policy) {
  const std::string state = tracker_->save_state();
  tracker_.emplace(options_, std::move(policy), get_local_time());
  connect_tracker();
  require_success(tracker_->restore_state(state));
}

void ServerProcess::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  for (Step& step : std::exchange(deferred_steps_, {})) {
    run_step(std::move(step));
  }
}

void ServerProcess::set_clock_rate(double rate) {
  clock_base_ = get_local_time();
  clock_base_time_ = environment_.events.get_time();
  clock_rate_ = rate;
  scheduled_tick_ = TimePoint::max();
  schedule_tick();
}

TimePoint ServerProcess::get_local_time() const {
  const Duration elapsed = environment_.events.get_time() - clock_base_time_;
  return clock_base_ + std::chrono::duration_cast<Duration>(elapsed * clock_rate_);
}

bool ServerProcess::can_use_lender(Incarnation lender) const {
  const auto deadline = lease_deadlines_.find(lender);
  return deadline != lease_deadlines_.end() && get_local_time() < deadline->second;
}

void ServerProcess::schedule_action(Duration delay, std::function<void(ServerProcess&)> action) {
  environment_.events.schedule_after(delay, [weak = weak_from_this(), action = std::move(action)] {
    if (const auto process = weak.lock()) {
      action(*process);
    }
  });
}

void ServerProcess::schedule_tick() {
  const TimePoint tick = std::max(tracker_->get_next_tick(), get_local_time());
  if (tick >= scheduled_tick_) {
    return;
  }
  scheduled_tick_ = tick;
  // A timer is never early, and takes some time even if it is due.
  const auto delay = std::chrono::duration_cast<Duration>((tick - get_local_time()) / clock_rate_) + 10us;
  schedule_action(delay, [generation = ++tick_generation_](ServerProcess& process) {
    if (generation == process.tick_generation_) {
      process.run_step([&process](Tracker& tracker, TimePoint now) {
        process.scheduled_tick_ = TimePoint::max();
        tracker.run_tick(now);
      });
    }
  });
}

Duration ServerProcess::draw_cache_delay() {
  return environment_.random.draw_duration(environment_.cache_timing.min_delay,
                                           environment_.cache_timing.max_delay);
}

// Vacating and reporting are separate events, as the maintenance thread and the control loop are.
void ServerProcess::schedule_local_release(TenantId tenant) {
  schedule_action(draw_cache_delay(), [this, tenant](ServerProcess&) {
    ModelCache* cache = find_cache(tenant);
    if (cache == nullptr) {
      return;
    }
    const auto pages =
        cache->vacate_local_pages(environment_.cache_timing.max_batch_pages, environment_.random);
    if (pages.empty()) {
      return;
    }
    schedule_action(draw_cache_delay(), [this, tenant, pages](ServerProcess&) {
      run_step([this, tenant, pages](Tracker& tracker, TimePoint now) {
        for (const PageIndex page : pages) {
          page_uses_[page].tenant = page_uses_[page].tenant == tenant ? kNoTenant : page_uses_[page].tenant;
        }
        tracker.on_local_pages_released(tenant, pages, now);
      });
    });
    schedule_local_release(tenant);
  });
}

void ServerProcess::schedule_remote_release(TenantId tenant, Incarnation lender) {
  const Duration batch_time = environment_.cache_timing.remote_batch_time;
  if (batch_time > Duration::zero() && !scheduled_releases_.emplace(tenant, lender).second) return;
  schedule_action(draw_cache_delay() + batch_time, [this, tenant, lender](ServerProcess&) {
    scheduled_releases_.erase({tenant, lender});
    vacate_remote_pages(tenant, lender, environment_.cache_timing.max_remote_batch_pages);
  });
}

void ServerProcess::vacate_remote_pages(TenantId tenant, Incarnation lender, uint32_t max_page_count) {
  ModelCache* cache = find_cache(tenant);
  if (cache == nullptr) {
    return;
  }
  const auto pages = cache->vacate_remote_pages(lender, max_page_count, environment_.random);
  if (pages.empty()) {
    return;
  }
  schedule_return(tenant, lender, pages);
  return_unused_replicas(tenant);
  schedule_remote_release(tenant, lender);
}

void ServerProcess::schedule_return(TenantId tenant, Incarnation lender, std::vector<LeasedPage> pages) {
  schedule_action(draw_cache_delay(), [this, tenant, lender, pages = std::move(pages)](ServerProcess&) {
    run_step([tenant, lender, pages](Tracker& tracker, TimePoint now) {
      tracker.on_remote_pages_released(tenant, lender, pages, now);
    });
  });
}

void ServerProcess::return_unused_replicas(TenantId tenant) {
  for (auto& [lender, pages] : tenants_.at(tenant).cache.get_replicas().take_unused_pages())
    schedule_return(tenant, lender, std::move(pages));
}

ServerProcess::MoveCommit ServerProcess::commit_move(TenantId tenant) {
  return {.ticket = tracker_->commit_lease_transfer(tenant, get_local_time()),
          .pages = get_cache(tenant).take_remote_pages()};
}

Result<> ServerProcess::accept_move(TenantId tenant, const MoveCommit& commit, Duration timeout) {
  return tracker_->claim_leases(tenant, commit.ticket, timeout, get_local_time()).map([&] {
    tenants_.at(tenant).arriving_pages = commit.pages;
  });
}

ModelCache* ServerProcess::find_cache(TenantId tenant) {
  const auto entry = tenants_.find(tenant);
  return entry == tenants_.end() ? nullptr : &entry->second.cache;
}

ModelCache& ServerProcess::get_cache(TenantId tenant) {
  require_condition(tenants_.contains(tenant) && !tenants_.at(tenant).is_stopping,
                    "{}: an effect names tenant {}, which is not running", get_node().name, tenant);
  return tenants_.at(tenant).cache;
}

ServerProcess::PageUse& ServerProcess::get_unused_page(PageIndex page) {
  require_condition(page < page_uses_.size() && page_uses_[page].is_populated,
                    "{}: page {} is not in the pool", get_node().name, page);
  PageUse& use = page_uses_[page];
  require_condition(use.tenant == kNoTenant && use.borrower == 0,
                    "{}: page {} is reassigned while tenant {} or borrower {:x} can access it",
                    get_node().name, page, use.tenant, use.borrower);
  return use;
}

void ServerProcess::apply_effect(const effect::SendControl& effect) const {
  environment_.send_message(effect.address, effect.bytes, false);
}

void ServerProcess::apply_effect(const effect::SendGossip& effect) const {
  environment_.send_message(effect.address, effect.bytes, true);
}

void ServerProcess::apply_effect(const effect::PopulatePages& effect) {
  page_uses_.resize(std::max<size_t>(page_uses_.size(), effect.first_page + effect.page_count));
  for (PageUse& use : std::span(page_uses_).subspan(effect.first_page, effect.page_count)) {
    require_condition(!std::exchange(use.is_populated, true), "{}: a page enters the pool twice",
                      get_node().name);
  }
}

void ServerProcess::apply_effect(const effect::DiscardPages& effect) {
  for (uint32_t offset = 0; offset < effect.page_count; ++offset) {
    get_unused_page(effect.first_page + offset).is_populated = false;
  }
}

void ServerProcess::apply_effect(const effect::StartTenant& effect) {
  require_condition(effect.pages.size() >= kMinTenantPages, "{}: tenant {} starts with {} pages",
                    get_node().name, effect.tenant, effect.pages.size());
  tenants_[effect.tenant].name = effect.settings.name;
  apply_effect(effect::AddLocalPages{.tenant = effect.tenant, .pages = effect.pages});
}

void ServerProcess::apply_effect(const effect::StopTenant& effect) {
  require_condition(get_cache(effect.tenant).get_remote_pages().empty() &&
                        get_cache(effect.tenant).get_replicas().get_page_count() == 0,
                    "{}: tenant {} stops with remote pages", get_node().name, effect.tenant);
  tenants_.at(effect.tenant).is_stopping = true;
  schedule_action(draw_cache_delay(), [this, tenant = effect.tenant](ServerProcess&) {
    run_step([this, tenant](Tracker& tracker, TimePoint now) {
      tenants_.erase(tenant);
      for (PageUse& use : page_uses_) {
        use.tenant = use.tenant == tenant ? kNoTenant : use.tenant;
      }
      tracker.on_tenant_stopped(tenant, now);
    });
  });
}

void ServerProcess::apply_effect(const effect::AddLocalPages& effect) {
  for (const PageIndex page : effect.pages) {
    get_unused_page(page).tenant = effect.tenant;
  }
  get_cache(effect.tenant).add_local_pages(effect.pages);
}

void ServerProcess::apply_effect(const effect::SetTargetPageCount& effect) {
  get_cache(effect.tenant).set_target_page_count(effect.page_count);
  schedule_local_release(effect.tenant);
}

// The model counts its first pages as the coldest.
void ServerProcess::apply_effect(const effect::ListColdPages& effect) {
  PagesByLender pages;
  for (const auto& [lender, held] : get_cache(effect.tenant).get_remote_pages()) pages[lender] = held.pages;
  schedule_action(draw_cache_delay(), [this, tenant = effect.tenant, pages](ServerProcess&) {
    run_step([tenant, pages](Tracker& tracker, TimePoint now) {
      tracker.set_cold_remote_pages(tenant, pages, now);
    });
  });
}

void ServerProcess::apply_effect(const effect::AddRemotePages& effect) {
  require_condition(can_use_lender(effect.lender), "{}: pages are added without a valid lease",
                    get_node().name);
  get_cache(effect.tenant).get_replicas().set_rack(effect.lender, racks_.at(effect.lender));
  get_cache(effect.tenant).add_remote_pages(effect.lender, effect.pages);
}

void ServerProcess::apply_effect(const effect::ReleaseRemotePages& effect) {
  get_cache(effect.tenant).release_remote_pages(effect.lender, effect.page_count);
  schedule_remote_release(effect.tenant, effect.lender);
}

void ServerProcess::apply_effect(const effect::CancelRemoteRelease& effect) {
  get_cache(effect.tenant).cancel_remote_release(effect.lender, effect.page_count);
}

void ServerProcess::apply_effect(const effect::AddReplicaPages& effect) {
  require_condition(can_use_lender(effect.lender), "{}: replica pages are added without a valid lease",
                    get_node().name);
  ModelReplicas& replicas = get_cache(effect.tenant).get_replicas();
  replicas.set_rack(effect.lender, racks_.at(effect.lender));
  replicas.add_pages(effect.lender, effect.pages);
  return_unused_replicas(effect.tenant);
}

void ServerProcess::apply_effect(const effect::PromoteReplicaPages& effect) {
  get_cache(effect.tenant).promote_replica_pages(effect.lender, effect.pages);
}

void ServerProcess::apply_effect(const effect::LimitReplicaPages& effect) {
  get_cache(effect.tenant).get_replicas().limit_pages(effect.max_page_count);
  return_unused_replicas(effect.tenant);
}

void ServerProcess::apply_effect(const effect::DropRemotePages& effect) {
  get_cache(effect.tenant).drop_remote_pages(effect.lender, effect.pages);
}

void ServerProcess::apply_effect(const effect::AdoptRemotePages& effect) {
  const ModelCache& cache = get_cache(effect.tenant);
  require_condition(cache.get_remote_pages().empty() && cache.get_replicas().get_page_count() == 0,
                    "{}: tenant {} adopts pages while it holds others", get_node().name, effect.tenant);
  PagesByLender arriving = std::exchange(tenants_.at(effect.tenant).arriving_pages, {});
  for (const bool is_replica : {false, true}) {
    for (const auto& [lender, pages] : effect.pages) {
      std::vector<LeasedPage> known;
      std::vector<LeasedPage> unknown;
      for (const TransferredPage& page : pages) {
        if (page.is_replica != is_replica) continue;
        const bool is_known = std::ranges::any_of(arriving[lender], [&](const LeasedPage& held) {
          return held.page == page.page && held.generation == page.old_generation;
        });
        (is_known ? known : unknown).push_back({page.page, page.generation});
      }
      if (!unknown.empty()) schedule_return(effect.tenant, lender, std::move(unknown));
      if (known.empty()) continue;
      adopted_page_count_ += known.size();
      if (is_replica) {
        apply_effect(effect::AddReplicaPages{effect.tenant, lender, std::move(known)});
      } else {
        apply_effect(effect::AddRemotePages{effect.tenant, lender, std::move(known)});
      }
    }
  }
}

void ServerProcess::apply_effect(const effect::SetLeaseDeadline& effect) {
  lease_deadlines_[effect.lender] = effect.deadline;
  racks_[effect.lender] = effect.rack;
}

void ServerProcess::apply_effect(const effect::RemoveLender& effect) {
  for (const auto& [id, tenant] : tenants_) {
    require_condition(!tenant.cache.get_remote_pages().contains(effect.lender) &&
                          !tenant.cache.get_replicas().list_all_pages().contains(effect.lender),
                      "{}: a lender is removed while tenant '{}' holds its pages", get_node().name,
                      tenant.name);
  }
  lease_deadlines_.erase(effect.lender);
}

void ServerProcess::apply_effect(const effect::ExposePages& effect) {
  for (const PageIndex page : effect.pages) {
    PageUse& use = get_unused_page(page);
    require_condition(effect.generation > use.generation, "{}: page {} gets generation {} after {}",
                      get_node().name, page, effect.generation, use.generation);
    use.borrower = effect.borrower;
    use.generation = effect.generation;
  }
}

void ServerProcess::apply_effect(const effect::TransferPages& effect) {
  for (const PageIndex page : effect.pages) {
    PageUse& use = page_uses_.at(page);
    require_condition(use.borrower != 0 && effect.generation > use.generation,
                      "{}: page {} of borrower {:x} is transferred with generation {} after {}",
                      get_node().name, page, use.borrower, effect.generation, use.generation);
    use.borrower = effect.borrower;
    use.generation = effect.generation;
  }
}

void ServerProcess::apply_effect(const effect::FencePages& effect) {
  for (const PageIndex page : effect.pages) {
    page_uses_.at(page).borrower = 0;
  }
}

}  // namespace memtide::sim
