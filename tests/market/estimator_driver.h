// Feeds a CurveEstimator at a fixed request rate in virtual time, and asks it for a curve as the tracker
// does.
#pragma once

#include <chrono>
#include <cstdint>

#include "base/hash.h"
#include "market/curve/curve_estimator.h"

namespace memtide {

class EstimatorDriver {
 public:
  static constexpr uint64_t kRequestsPerSecond = 100'000;
  static constexpr UnixSeconds kUnixNow = 1000;

  EstimatorDriver(uint64_t tenant_bytes, uint32_t item_bytes)
      : estimator_(tenant_bytes), item_bytes_(item_bytes) {
    estimator_.estimate_curve(now_, 0);
  }

  // A miss and a fill. The curve does not depend on whether a get really hits.
  void request_key(uint64_t key) {
    send_event(key, KeyEvent::Kind::kMiss);
    send_event(key, KeyEvent::Kind::kStore);
  }

  void send_event(uint64_t key, KeyEvent::Kind kind, UnixSeconds expiry = 0) {
    const KeyEvent event{hash_integer(key, 0), kind == KeyEvent::Kind::kStore ? item_bytes_ : 0, expiry,
                         kind};
    if (estimator_.is_sampled(event.hash)) estimator_.record_events({&event, 1}, kUnixNow);
    if (kind != KeyEvent::Kind::kMiss) return;
    now_ += Duration(std::chrono::seconds(1)) / kRequestsPerSecond;
    if (++get_count_ % (kRequestsPerSecond / 20) == 0) get_curve();
  }

  void pause_traffic(Duration duration) {
    now_ += duration;
    get_curve();
  }

  void set_item_bytes(uint32_t item_bytes) { item_bytes_ = item_bytes; }
  MissCurve get_curve() { return *estimator_.estimate_curve(now_, get_count_); }
  CurveEstimator& get_estimator() { return estimator_; }

 private:
  CurveEstimator estimator_;
  uint32_t item_bytes_;
  TimePoint now_;
  uint64_t get_count_ = 0;
};

}  // namespace memtide
