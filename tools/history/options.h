// The settings of one recorder run. main.cpp describes each of them.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/system/address.h"

namespace memtide::history {

struct Protocol;

enum class Mix : uint8_t { kRaces, kCacheAside };

struct Options {
  std::vector<HostPort> endpoints;
  std::vector<const Protocol*> protocols;
  Mix mix = Mix::kRaces;
  uint64_t seed = 1;
  std::string key_prefix;  // Differs between runs, since the checker assumes that each key starts absent.
  uint32_t client_count = 4;
  uint32_t pipeline_depth = 16;
  uint32_t key_count = 20'000;
  uint32_t value_bytes = 400;
  uint32_t large_value_bytes = 0;
  double large_value_percent = 1;
  uint32_t oversized_bytes = 2 << 20;
  uint32_t filler_percent = 10;
  uint32_t write_percent = 0;
  double rate = 0;
  bool uses_ttls = true;
  bool preloads_keys = false;
  bool allows_outages = false;
  bool forbids_losses = false;
  double half_close_percent = 0;
  double early_retry_percent = 0;
  double meta_flags_percent = 0;
  Duration abandon_timeout{};
  Duration drift_interval{};
  Duration duration = std::chrono::seconds(10);
  Duration flush_interval{};
  uint32_t min_requests_per_flush = 0;  // Of the client that flushes.
  Duration reply_timeout = std::chrono::seconds(30);
  Duration report_interval = std::chrono::seconds(1);
};

}  // namespace memtide::history
