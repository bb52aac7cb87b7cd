// Appends the chunks of a PartialValue to the log. Not thread-safe.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string_view>

#include "cache/access/access_context.h"

namespace memtide {

class PartialValueWriter {
 public:
  explicit PartialValueWriter(const AccessContext& context) : context_(context), store_(context.store) {}

  // See CacheAccess::append_value. Both take the key's lock.
  std::optional<size_t> append_value(PartialValue& partial_value, const Operation& operation,
                                     size_t byte_count, absl::FunctionRef<bool(std::span<char>)> fill);
  std::optional<size_t> append_value(PartialValue& partial_value, const Operation& operation,
                                     std::string_view bytes);

 private:
  bool start_partial_value(PartialValue& partial_value, const Operation& operation);

  const AccessContext& context_;
  ItemStore& store_;
};

}  // namespace memtide
