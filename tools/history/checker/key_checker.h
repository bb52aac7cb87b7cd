// Checks one key's history for linearizability while it is recorded, so memory does not grow with its length.
//
// The order of the calls is the real-time order: record an invocation before its request is sent, and a
// completion after its reply has arrived. Operations of one connection must also take effect in request
// order. The checker keeps every configuration that explains the history so far, and linearizes an operation
// only when a completion requires it. Not thread-safe.
//
// An unanswered operation takes effect once or not at all. An abandoned one moreover cannot follow a write
// that was invoked after its connection had closed and that supersedes it. If its client retried before it
// closed, it can follow the retry, but not once an operation has been linearized that was invoked after the
// close.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "tools/history/checker/model.h"

namespace memtide::history {

class KeyChecker {
 public:
  // Returns the id for record_completion.
  uint64_t record_invocation(const Operation& operation);

  // `operation` now has its reply. The error quotes the key's recent history. Operations that overlap a
  // pending one are checked when that one completes. After an error, the key is no longer checked.
  Result<> record_completion(uint64_t id, const Operation& operation);

  // The fewest anomalies that explain the checked operations.
  AnomalyCounts get_anomaly_counts() const;

 private:
  // Bit i stands for open_operations_[i].
  using OperationMask = uint64_t;

  struct Event {
    uint64_t id = 0;
    bool is_completion = false;
    Operation operation;  // Of an invocation.
  };

  struct OpenOperation {
    uint64_t id = 0;
    Operation operation;
    OperationMask predecessors = 0;  // Earlier open operations of the same connection.
    OperationMask superseded = 0;    // Operations that were abandoned before the invocation.
    OperationMask retried = 0;       // Likewise those that had timed out, and whose connections closed later.
    OperationMask closed = 0;        // Those whose close the server has noticed before the invocation.
  };

  struct Configuration {
    ItemState state;
    OperationMask linearized = 0;  // With the abandoned operations that can no longer take effect.
    AnomalyCounts anomalies;
    OperationMask overtaken = 0;  // Retried operations, which can take effect only until their close.
  };

  Result<> open_operation(uint64_t id, const Operation& operation);
  Result<> close_operation(uint64_t id);
  std::vector<Configuration> linearize_through(OperationMask target) const;
  // Does nothing if `configurations` has one that permits every history that `candidate` permits.
  void insert_configuration(std::vector<Configuration>& configurations, const Configuration& candidate) const;
  void release_operations(OperationMask operations);
  std::string format_history() const;

  uint64_t next_id_ = 0;
  bool has_failed_ = false;
  std::vector<Event> events_;  // Not yet checked, since the first one's reply is pending.
  std::vector<OpenOperation> open_operations_;
  OperationMask open_mask_ = 0;
  OperationMask lost_mask_ =
      0;  // Unanswered operations, which stay open until every configuration has linearized them.
  std::vector<Configuration> configurations_{1};
  std::vector<Operation> recent_operations_;  // A ring buffer, for error messages.
  uint64_t closed_count_ = 0;
};

}  // namespace memtide::history
