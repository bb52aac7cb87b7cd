// Delays the completion of page operations by the configured latency plus a uniform jitter.
// Runs on one loop.
#pragma once

#include <functional>
#include <memory>
#include <random>

#include "base/random.h"
#include "transport/flow_control/page_io_settings.h"
#include "transport/peer/networking.h"

namespace memtide {

class LatencyInjector {
 public:
  LatencyInjector(asio::io_context& context, const PageIoSettings& settings)
      : context_(context), settings_(settings) {}

  // Without injected latency, calls `on_complete` before it returns.
  void complete_operation(std::function<void()> on_complete) {
    Duration delay = settings_.injected_latency.load(std::memory_order_relaxed);
    if (const Duration jitter = settings_.injected_jitter.load(std::memory_order_relaxed);
        jitter.count() > 0) {
      delay += Duration(std::uniform_int_distribution<Duration::rep>(0, jitter.count())(random_));
    }
    if (delay.count() == 0) {
      on_complete();
      return;
    }
    auto timer = std::make_unique<asio::steady_timer>(context_, delay);
    asio::steady_timer& pending = *timer;
    pending.async_wait([timer = std::move(timer), on_complete = std::move(on_complete)](const ErrorCode&) {
      on_complete();
    });
  }

 private:
  asio::io_context& context_;
  const PageIoSettings& settings_;
  std::minstd_rand random_{generate_secret()};
};

}  // namespace memtide
