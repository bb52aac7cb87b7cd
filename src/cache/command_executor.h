// Executes any single-key command: finds the item, lets decide_action choose, and applies and records the
// result. Not thread-safe.
#pragma once

#include "cache/access/access_recorder.h"
#include "cache/access/write/item_writer.h"

namespace memtide {

class CommandExecutor {
 public:
  CommandExecutor(const AccessContext& context, ItemFinder& finder, ItemWriter& writer, ValueCopier& copier,
                  ValueConverter& converter, AccessRecorder& recorder)
      : context_(context),
        store_(context.store),
        finder_(finder),
        writer_(writer),
        copier_(copier),
        converter_(converter),
        recorder_(recorder) {}

  void execute_command(const Operation& operation, OperationResult& result);

 private:
  // Repeats attempts under the key's lock, until one succeeds or has to wait.
  void execute_mutation(const Operation& operation, OperationResult& result);
  // Makes the lookup kUnreadable if the command has to do without its item.
  void decide_command(const Operation& operation, Lookup& lookup, Decision& decision);
  // Requires the key's lock. Returns false if the action is kWrite, or has to become that.
  bool try_apply_without_write(const Operation& operation, const Lookup& lookup, Decision& decision);
  void finish_command(const Operation& operation, const Lookup& lookup, const Decision& decision,
                      IndexEntry written_entry = {});
  // Moves a remote item home if it is hot.
  void promote_item(const Operation& operation, const Lookup& lookup, const Item& item);

  const AccessContext& context_;
  ItemStore& store_;
  ItemFinder& finder_;
  ItemWriter& writer_;
  ValueCopier& copier_;
  ValueConverter& converter_;
  AccessRecorder& recorder_;
  uint64_t item_count_ = 0;  // Read when it is first needed.
  NumberBuffer number_buffer_{};
};

}  // namespace memtide
