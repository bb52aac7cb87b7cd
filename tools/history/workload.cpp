#include "tools/history/workload.h"

#include <algorithm>
#include <cmath>

#include "base/hash.h"
#include "tools/history/value_codec.h"

namespace memtide::history {
namespace {

// In the order of Command. A key that holds a number gets incr and decr in place of append and prepend.
constexpr std::array kCommandWeights = {24, 14, 3, 2, 17, 6, 5, 5, 5, 10, 0, 0, 4, 3};

constexpr uint32_t kNumberKeyStride = 4;
// These keys are seldom written, so that they live long enough to be promoted, compacted and to expire.
constexpr uint32_t kReadMostlyKeyStride = 7;
constexpr uint32_t kFillerKeyCount = 256;
// Of the batches, if any are abandoned.
constexpr double kShortTimeoutPercent = 50;
constexpr double kImmediateClosePercent = 0.2;
constexpr int kLatenciesPerTimeout = 6;
constexpr uint32_t kMaxDelta = 1'000'000;
constexpr int kNumberShift = 8;  // Keeps numbers far from overflow.

// If `get k k` returns one value, its reply does not say which of the two lookups has missed.
bool is_in_last_retrieval(std::span<const Request> batch, uint32_t key_index) {
  while (batch.back().key_index != key_index && batch.back().extends_previous)
    batch = batch.first(batch.size() - 1);
  return batch.back().key_index == key_index;
}

}  // namespace

Workload::Workload(const Options& options, TenantHistory& history, uint32_t client_index, bool is_meta_client)
    : options_(options),
      history_(history),
      sends_meta_flags_(is_meta_client && options.meta_flags_percent > 0),
      random_(hash_integer(client_index, hash_integer(history.get_tenant_index(), options.seed))),
      command_distribution_(kCommandWeights.begin(), kCommandWeights.end()),
      next_preloaded_key_(options.preloads_keys ? client_index : options.key_count) {
  if (client_index == 0 && options.flush_interval > Duration::zero()) {
    next_flush_ = Clock::now() + options.flush_interval;
  }
}

std::vector<Request> Workload::make_batch() {
  std::vector<Request> batch;
  batch.reserve(missed_keys_.size() + options_.pipeline_depth);
  for (; next_preloaded_key_ < options_.key_count && batch.size() < options_.pipeline_depth;
       next_preloaded_key_ += options_.client_count) {
    batch.push_back(make_request(Command::kSet, next_preloaded_key_));
  }
  if (!batch.empty()) return batch;
  for (const uint32_t key_index : missed_keys_) batch.push_back(make_request(Command::kSet, key_index));
  missed_keys_.clear();
  for (uint32_t i = 0; i < options_.pipeline_depth; ++i) {
    batch.push_back(options_.mix == Mix::kRaces ? make_racing_request(batch) : make_cache_aside_request());
  }
  return batch;
}

std::optional<Duration> Workload::draw_abandon_timeout(Duration usual_latency) {
  if (options_.abandon_timeout == Duration::zero()) return std::nullopt;
  if (draw_percent(kImmediateClosePercent)) return Duration::zero();
  if (!draw_percent(kShortTimeoutPercent)) return std::nullopt;
  return std::max(options_.abandon_timeout, kLatenciesPerTimeout * usual_latency) * (50 + draw_below(51)) /
         100;
}

std::vector<Request> Workload::make_retry(std::span<const Request> batch) {
  std::vector<Request> retry;
  for (const Request& request : batch) {
    const Command command = request.operation.command;
    if (request.operation.reply != Reply::kPending || is_plain_read(command) || request.ids.size() != 1)
      continue;
    // A newer value shows an overwrite by the abandoned request, which the same value would hide.
    if (draw_percent(50)) {
      retry.push_back(make_request(draw_percent(80) ? Command::kSet : Command::kDelete, request.key_index));
    } else {
      retry.push_back({.operation = {.command = command,
                                     .ttl_seconds = request.operation.ttl_seconds,
                                     .vivifies = request.operation.vivifies,
                                     .invalidates = request.operation.invalidates,
                                     .initial_number = request.operation.initial_number,
                                     .argument = request.operation.argument},
                       .key_index = request.key_index,
                       .chunk_bytes = request.chunk_bytes,
                       .is_oversized = request.is_oversized});
    }
    rewritten_keys_.push_back(request.key_index);
  }
  return retry;
}

void Workload::report_miss(uint32_t key_index) {
  if (options_.mix == Mix::kCacheAside) missed_keys_.push_back(key_index);
}

bool Workload::draw_percent(double percent) { return std::bernoulli_distribution(percent / 100)(random_); }

uint32_t Workload::draw_below(uint32_t limit) { return static_cast<uint32_t>(random_() % limit); }

uint32_t Workload::draw_racing_key(const std::vector<Request>& batch) {
  if (!rewritten_keys_.empty() && draw_percent(1)) {
    const uint32_t key_index = rewritten_keys_.front();
    rewritten_keys_.pop_front();
    return key_index;
  }
  if (draw_percent(15)) return history_.get_contended_key(random_());
  if (!batch.empty() && batch.back().key_index < options_.key_count && draw_percent(10)) {
    return batch.back().key_index;
  }
  const uint32_t key_index = draw_below(options_.key_count);
  history_.get_contended_key(random_()) = key_index;
  return key_index;
}

// Log-uniform, so that each size at which the server changes its method has values on both sides.
uint32_t Workload::draw_large_value_bytes() {
  const double ratio = static_cast<double>(options_.value_bytes) / options_.large_value_bytes;
  const double bytes =
      options_.large_value_bytes * std::pow(ratio, std::uniform_real_distribution()(random_));
  return std::max(kMinChunkBytes, static_cast<uint32_t>(bytes));
}

int32_t Workload::draw_ttl() {
  if (draw_percent(1)) return -1;
  if (!options_.uses_ttls || draw_percent(70)) return 0;
  return draw_percent(30) ? 1 : 3600;
}

Request Workload::make_request(Command command, uint32_t key_index) {
  Request request{.operation = {.command = command}, .key_index = key_index};
  Value& argument = request.operation.argument;
  if (is_arithmetic(command)) argument.digest = 1 + draw_below(kMaxDelta);
  if (!is_storage(command)) return request;
  argument = {.digest = random_() >> kNumberShift, .flags = static_cast<uint32_t>(random_())};
  if (options_.mix == Mix::kRaces && key_index % kNumberKeyStride == 0) return request;
  argument.chunk_count = 1;
  request.chunk_bytes = options_.value_bytes;
  if (options_.mix == Mix::kRaces) {
    request.chunk_bytes =
        kMinChunkBytes + draw_below(is_concatenation(command) ? 32 : 2 * options_.value_bytes);
    if (!is_concatenation(command) && options_.large_value_bytes > 0 &&
        draw_percent(options_.large_value_percent)) {
      request.chunk_bytes = draw_large_value_bytes();
    }
  }
  return request;
}

Request Workload::make_racing_request(const std::vector<Request>& batch) {
  ++requests_since_flush_;
  if (next_flush_ != TimePoint::max() && draw_percent(1) && Clock::now() >= next_flush_ &&
      requests_since_flush_ > options_.min_requests_per_flush) {
    requests_since_flush_ = 0;
    next_flush_ = Clock::now() + options_.flush_interval;
    return {.operation = {.command = Command::kFlushAll}, .is_noreply = draw_percent(50)};
  }
  if (draw_percent(options_.filler_percent)) {
    Request filler = make_request(Command::kSet, options_.key_count + draw_below(kFillerKeyCount));
    filler.is_noreply = true;
    return filler;
  }
  const uint32_t key_index = draw_racing_key(batch);
  auto command = static_cast<Command>(command_distribution_(random_));
  if (key_index % kReadMostlyKeyStride == 1 && draw_percent(90)) command = Command::kGets;
  if (key_index % kNumberKeyStride == 0) {
    if (command == Command::kAppend) command = Command::kIncrement;
    if (command == Command::kPrepend) command = Command::kDecrement;
  }
  Request request = make_request(command, key_index);
  if (!is_plain_read(command)) request.operation.ttl_seconds = draw_ttl();
  if (command == Command::kSet && request.chunk_bytes > 0 && draw_percent(0.02)) {
    request.chunk_bytes = options_.oversized_bytes;
    request.is_oversized = true;
  }
  request.is_noreply = !is_retrieval(command) && !request.is_oversized && draw_percent(15);
  request.extends_previous = is_plain_read(command) && !batch.empty() &&
                             batch.back().operation.command == command && draw_percent(70) &&
                             !is_in_last_retrieval(batch, key_index);
  if (sends_meta_flags_ && draw_percent(options_.meta_flags_percent)) add_meta_flag(request);
  return request;
}

void Workload::add_meta_flag(Request& request) {
  Operation& operation = request.operation;
  // The empty value that `mg N` creates is no number.
  if (operation.command == Command::kGets && request.key_index % kNumberKeyStride != 0) {
    operation.command = Command::kVivifyingGet;
    request.extends_previous = false;
  }
  if (operation.command == Command::kDelete) operation.command = Command::kInvalidate;
  operation.invalidates = operation.command == Command::kCas;
  operation.vivifies = is_concatenation(operation.command) || is_arithmetic(operation.command);
  if (operation.vivifies || operation.command == Command::kVivifyingGet) {
    operation.ttl_seconds = std::max(0, draw_ttl());
    operation.initial_number = draw_below(kMaxDelta);
  }
}

Request Workload::make_cache_aside_request() {
  Command command = Command::kGet;
  if (draw_percent(options_.write_percent)) command = draw_percent(90) ? Command::kSet : Command::kDelete;
  return make_request(command, draw_below(options_.key_count));
}

}  // namespace memtide::history
