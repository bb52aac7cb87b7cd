#include "migration/warming/tenant_warming.h"

#include <boost/asio/post.hpp>
#include <boost/asio/use_future.hpp>
#include <mutex>
#include <utility>

#include "migration/warming/tcp_source_link.h"

namespace memtide {
namespace {

namespace asio = boost::asio;

template <typename Function>
auto run_and_wait(asio::io_context& context, Function function) {
  return asio::post(context, asio::use_future(std::move(function))).get();
}

}  // namespace

// How other threads reach a TenantWarming, which they can outlive.
class TenantWarming::Mailbox final : public WarmingPort {
 public:
  explicit Mailbox(TenantWarming& owner) : owner_(&owner) {}

  Need get_need() const override { return need_; }
  void set_need(Need need) { need_ = need; }
  bool has_all_items(uint64_t dropped_count) const override {
    return dropped_count == complete_dropped_count_;
  }
  void set_completeness(std::optional<uint64_t> dropped_count) {
    complete_dropped_count_ = dropped_count.value_or(kIncomplete);
  }

  void submit_ticket(std::shared_ptr<WarmingTicket> ticket) override {
    const bool is_posted = post_task([ticket](TenantWarming& owner) {
      owner.warmer_ ? owner.warmer_->submit_ticket(ticket) : owner.early_tickets_.push_back(ticket);
    });
    if (is_posted) return;
    ticket->is_done = true;
    ticket->on_done();
  }

  // Returns false after close.
  bool post_task(std::function<void(TenantWarming&)> task) {
    const std::scoped_lock lock(mutex_);
    if (owner_ == nullptr) return false;
    asio::post(owner_->service_.get_context(), [owner = owner_, task = std::move(task)] { task(*owner); });
    return true;
  }
  // The tasks that have been posted still run.
  void close() {
    const std::scoped_lock lock(mutex_);
    owner_ = nullptr;
  }

 private:
  static constexpr uint64_t kIncomplete = UINT64_MAX;

  std::atomic<Need> need_{Need::kAll};
  std::atomic<uint64_t> complete_dropped_count_{kIncomplete};
  std::mutex mutex_;
  TenantWarming* owner_;
};

TenantWarming::TenantWarming(WarmingService& service, TenantConfig config, uint32_t page_bytes,
                             CacheUpdater::Environment environment)
    : service_(service),
      page_bytes_(page_bytes),
      updater_(std::make_shared<CacheUpdater>(std::move(environment))),
      mailbox_(std::make_shared<Mailbox>(*this)),
      config_(std::move(config)),
      tick_timer_(service.get_context()) {}

// No copy may land after a write has passed without an invalidation, hence the order.
TenantWarming::~TenantWarming() {
  updater_->stop();
  mailbox_->close();
  run_and_wait(service_.get_context(), [this] {
    tick_timer_.cancel();
    // After a removal of `warm_from`, or as the last chance before a backup replaces the file.
    if (warmer_ && !warmer_->is_end_marked() && service_.get_file().has_ended(config_))
      service_.mark_end(config_);
    warmer_.reset();
  });
}

std::shared_ptr<WarmingPort> TenantWarming::get_port() const { return mailbox_; }

void TenantWarming::start_warming(const std::optional<SavedWarmer>& saved) {
  run_and_wait(service_.get_context(), [&] {
    const WarmingFile& file = service_.get_file();
    Warmer::Start start = saved && !saved->has_invalid_items ? Warmer::Start::kResumed : Warmer::Start::kNew;
    if (file.has_ended(config_))
      start = file.is_end_saved(config_) ? Warmer::Start::kEnded : Warmer::Start::kEnding;
    warmer_.emplace(static_cast<WarmingHost&>(*this), service_.make_settings(config_), start,
                    saved.value_or(SavedWarmer()));
    for (std::shared_ptr<WarmingTicket>& ticket : std::exchange(early_tickets_, {}))
      warmer_->submit_ticket(std::move(ticket));
    schedule_tick();
  });
}

void TenantWarming::update_config(const TenantConfig& config) {
  run_and_wait(service_.get_context(), [&] {
    config_ = config;
    warmer_.value().update_settings(service_.make_settings(config));
  });
}

WarmingStatus TenantWarming::get_status() {
  return run_and_wait(service_.get_context(), [this] { return warmer_.value().get_status(); });
}

SavedWarmer TenantWarming::save_state() {
  return run_and_wait(service_.get_context(), [this] { return warmer_.value().save_state(); });
}

void TenantWarming::schedule_tick() {
  if (warmer_.value().is_end_marked()) return;
  tick_timer_.expires_after(kWarmingTickInterval);
  tick_timer_.async_wait([mailbox = mailbox_](const boost::system::error_code&) {
    mailbox->post_task([](TenantWarming& owner) {
      owner.warmer_.value().on_tick();
      owner.schedule_tick();
    });
  });
}

template <typename... Arguments>
std::function<void(Arguments...)> TenantWarming::bind_to_thread(
    std::function<void(Arguments...)> callback) const {
  return [mailbox = mailbox_, callback = std::move(callback)](Arguments... arguments) mutable {
    mailbox->post_task([callback = std::move(callback), ... arguments = std::move(arguments)](
                           TenantWarming&) mutable { callback(std::move(arguments)...); });
  };
}

std::unique_ptr<SourceLink> TenantWarming::open_link() {
  return open_tcp_link(service_.get_context(), config_.warm_from.value(), config_.listen);
}

void TenantWarming::add_items(std::vector<CopiedItem> items, std::function<void()> on_added) {
  updater_->add_items(std::move(items), bind_to_thread(std::move(on_added)));
}

void TenantWarming::clear_cache(std::function<void()> on_cleared) {
  updater_->clear_cache(bind_to_thread(std::move(on_cleared)));
}

void TenantWarming::select_absent_keys(std::vector<std::string> keys,
                                       std::function<void(std::vector<std::string>)> on_selected) {
  updater_->select_absent_keys(std::move(keys), bind_to_thread(std::move(on_selected)));
}

void TenantWarming::save_end(std::function<void(Result<>)> on_saved) {
  service_.get_file().record_end(config_, bind_to_thread(std::move(on_saved)));
}

void TenantWarming::publish_need(WarmingPort::Need need) { mailbox_->set_need(need); }

void TenantWarming::publish_completeness(std::optional<uint64_t> dropped_count) {
  mailbox_->set_completeness(dropped_count);
}

}  // namespace memtide
