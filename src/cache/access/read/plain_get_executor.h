// Executes the gets that find a local record or a certain miss, without the branches of CommandExecutor. Not
// thread-safe.
#pragma once

#include <span>

#include "cache/access/access_recorder.h"
#include "cache/access/read/item_finder.h"
#include "cache/access/value_converter.h"

namespace memtide {

class PlainGetExecutor {
 public:
  PlainGetExecutor(const AccessContext& context, ItemFinder& finder, AccessRecorder& recorder,
                   ValueConverter& converter)
      : context_(context), finder_(finder), recorder_(recorder), converter_(converter) {}

  // See CacheAccess::execute_plain_gets.
  size_t execute_gets(std::span<const Operation> operations, std::span<OperationResult> results,
                      size_t max_bytes);

 private:
  // Returns false to leave the operation to CommandExecutor.
  bool try_plain_get(const Operation& operation, OperationResult& result);

  const AccessContext& context_;
  ItemFinder& finder_;
  AccessRecorder& recorder_;
  ValueConverter& converter_;
};

}  // namespace memtide
