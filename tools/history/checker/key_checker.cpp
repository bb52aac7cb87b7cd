#include "tools/history/checker/key_checker.h"

#include <algorithm>
#include <bit>
#include <limits>

namespace memtide::history {
namespace {

constexpr size_t kRecentOperationCount = 12;
constexpr size_t kMaxOpenOperations = std::numeric_limits<uint64_t>::digits;

uint64_t get_bit(size_t index) { return uint64_t{1} << index; }

}  // namespace

uint64_t KeyChecker::record_invocation(const Operation& operation) {
  if (!has_failed_) events_.push_back({.id = next_id_, .operation = operation});
  return next_id_++;
}

Result<> KeyChecker::record_completion(uint64_t id, const Operation& operation) {
  if (has_failed_) return {};
  std::ranges::find_if(events_.rbegin(), events_.rend(), [&](const Event& event) {
    return event.id == id;
  })->operation = operation;
  if (!is_unanswered(operation.reply) && constrains_history(operation)) {
    events_.push_back({.id = id, .is_completion = true});
  }
  auto event = events_.begin();
  for (; event != events_.end() && (event->is_completion || event->operation.reply != Reply::kPending);
       ++event) {
    Result<> result =
        event->is_completion ? close_operation(event->id) : open_operation(event->id, event->operation);
    has_failed_ = !result;
    if (has_failed_) return result;
  }
  events_.erase(events_.begin(), event);
  return {};
}

AnomalyCounts KeyChecker::get_anomaly_counts() const {
  return configurations_.empty() ? AnomalyCounts{}
                                 : std::ranges::min(configurations_, {}, &Configuration::anomalies).anomalies;
}

Result<> KeyChecker::open_operation(uint64_t id, const Operation& operation) {
  if (!constrains_history(operation)) return {};
  const auto index = static_cast<size_t>(std::countr_one(open_mask_));
  if (index == kMaxOpenOperations) {
    return make_error("cannot check more than {} concurrent operations", kMaxOpenOperations);
  }
  OpenOperation opened{.id = id, .operation = operation};
  for (size_t i = 0; i < open_operations_.size(); ++i) {
    const Operation& earlier = open_operations_[i].operation;
    if (earlier.connection_id == operation.connection_id) {
      opened.predecessors |= get_bit(i) & open_mask_ & ~lost_mask_;
    }
    if (earlier.reply == Reply::kAbandoned && earlier.completed_at < operation.invoked_at &&
        supersedes(operation, earlier)) {
      opened.superseded |= get_bit(i) & open_mask_;
    }
    if (earlier.reply == Reply::kAbandoned && earlier.timed_out_at < operation.invoked_at) {
      if (supersedes(operation, earlier)) opened.retried |= get_bit(i) & open_mask_;
      if (earlier.completed_at + kCloseTolerance < operation.invoked_at)
        opened.closed |= get_bit(i) & open_mask_;
    }
  }
  open_operations_.resize(std::max(open_operations_.size(), index + 1));
  open_operations_[index] = opened;
  open_mask_ |= get_bit(index);
  if (is_unanswered(operation.reply)) lost_mask_ |= get_bit(index);
  return {};
}

Result<> KeyChecker::close_operation(uint64_t id) {
  const auto closed = std::ranges::find(open_operations_, id, &OpenOperation::id);
  const OperationMask target = get_bit(static_cast<size_t>(closed - open_operations_.begin()));
  configurations_ = linearize_through(target);
  if (configurations_.empty()) {
    return make_error("no linearization explains\n  {}\nin the history\n{}", to_string(closed->operation),
                      format_history());
  }
  OperationMask linearized_lost = lost_mask_;
  for (const Configuration& configuration : configurations_) linearized_lost &= configuration.linearized;
  release_operations(target | linearized_lost);
  return {};
}

std::vector<KeyChecker::Configuration> KeyChecker::linearize_through(OperationMask target) const {
  std::vector<Configuration> results;
  std::vector<Configuration> queue = configurations_;
  for (size_t next = 0; next < queue.size(); ++next) {
    const Configuration current = queue[next];
    if ((current.linearized & target) != 0) {
      insert_configuration(results, current);
      continue;
    }
    for (OperationMask rest = open_mask_ & ~current.linearized; rest != 0; rest &= rest - 1) {
      const auto index = static_cast<size_t>(std::countr_zero(rest));
      const OpenOperation& candidate = open_operations_[index];
      if ((candidate.predecessors & ~current.linearized) != 0) continue;
      for (const auto& [state, is_write, anomalies] : apply_operation(current.state, candidate.operation)) {
        const OperationMask overtaken = current.overtaken | (is_write ? candidate.retried : 0);
        const OperationMask expired = (is_write ? candidate.superseded : 0) | (overtaken & candidate.closed);
        insert_configuration(queue, {state, current.linearized | get_bit(index) | expired,
                                     current.anomalies + anomalies, overtaken});
      }
    }
  }
  return results;
}

void KeyChecker::insert_configuration(std::vector<Configuration>& configurations,
                                      const Configuration& candidate) const {
  // A lost operation that is not yet linearized may be linearized later or never.
  const bool is_redundant = std::ranges::any_of(configurations, [&](const Configuration& existing) {
    const OperationMask difference = existing.linearized ^ candidate.linearized;
    return (difference & ~(lost_mask_ & candidate.linearized)) == 0 && existing.state == candidate.state &&
           (existing.overtaken & ~candidate.overtaken & ~candidate.linearized) == 0 &&
           existing.anomalies <= candidate.anomalies;
  });
  if (!is_redundant) configurations.push_back(candidate);
}

void KeyChecker::release_operations(OperationMask operations) {
  for (OperationMask rest = operations; rest != 0; rest &= rest - 1) {
    if (recent_operations_.size() < kRecentOperationCount) recent_operations_.emplace_back();
    recent_operations_[closed_count_++ % kRecentOperationCount] =
        open_operations_[std::countr_zero(rest)].operation;
  }
  open_mask_ &= ~operations;
  lost_mask_ &= ~operations;
  for (OpenOperation& open : open_operations_) {
    open.predecessors &= ~operations;
    open.superseded &= ~operations;
    open.retried &= ~operations;
    open.closed &= ~operations;
  }
  for (Configuration& configuration : configurations_) {
    configuration.linearized &= ~operations;
    configuration.overtaken &= ~operations;
  }
  // Without this, configurations that differ only in their anomalies would accumulate.
  std::ranges::sort(configurations_, {}, &Configuration::anomalies);
  std::vector<Configuration> distinct;
  for (const Configuration& configuration : configurations_) insert_configuration(distinct, configuration);
  configurations_ = std::move(distinct);
}

std::string KeyChecker::format_history() const {
  std::vector<Operation> operations = recent_operations_;
  for (size_t i = 0; i < open_operations_.size(); ++i) {
    if ((open_mask_ & get_bit(i)) != 0) operations.push_back(open_operations_[i].operation);
  }
  std::ranges::sort(operations, {}, &Operation::completed_at);
  std::string text;
  for (const Operation& operation : operations) text += fmt::format("  {}\n", to_string(operation));
  return text;
}

}  // namespace memtide::history
