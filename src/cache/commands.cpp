#include "cache/commands.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <charconv>

#include "base/arithmetic.h"

namespace memtide {
namespace {

using Action = Decision::Action;

constexpr ClientExpiry kMaxRelativeExpiry = ClientExpiry{30} * 24 * 60 * 60;
constexpr OperationOptions kDefaultOptions;

// The inputs of one decision.
struct Context {
  const Operation& operation;
  const OperationOptions& options;
  const Item* current;
  UnixSeconds now;
};

const OperationOptions& get_options(const Operation& operation) {
  return operation.options != nullptr ? *operation.options : kDefaultOptions;
}

Decision make_refusal(Status status, std::optional<Counter> counter = std::nullopt) {
  return {.result = {.status = status}, .counter = counter};
}

// A write that changes the value, and so the CAS token.
Decision make_write(const Context& context, Item item, std::optional<Counter> counter = std::nullopt) {
  item.key = context.operation.key;
  item.cas = context.options.new_cas.value_or(0);
  return {.action = Action::kWrite,
          .result = {.status = Status::kOk, .item = item},
          .needs_new_cas = !context.options.new_cas,
          .counter = counter};
}

bool has_cas_mismatch(const Context& context) {
  return context.options.expected_cas && *context.options.expected_cas != context.current->cas;
}

void apply_new_expiry(const Context& context, Item& item) {
  if (context.options.new_expiry) item.expiry = resolve_expiry(*context.options.new_expiry, context.now);
}

Decision decide_get(const Context& context) {
  const OperationOptions& options = context.options;
  const bool is_touch = context.operation.opcode == Opcode::kTouch;
  const Counter miss_counter = is_touch ? Counter::kTouchMisses : Counter::kGetMisses;
  if (context.current == nullptr) {
    if (!options.autovivify_expiry) return make_refusal(Status::kNotFound, miss_counter);
    Item item{.expiry = resolve_expiry(*options.autovivify_expiry, context.now), .has_recache_winner = true};
    apply_new_expiry(context, item);
    Decision decision = make_write(context, item, miss_counter);
    decision.result.has_won_recache = true;
    return decision;
  }
  Decision decision{.result = {.status = Status::kOk, .item = *context.current},
                    .counter = is_touch ? Counter::kTouchHits : Counter::kGetHits};
  Item& item = decision.result.item;
  const bool expires_soon = options.recache_below_ttl && item.expiry != 0 &&
                            int64_t{item.expiry} - context.now < *options.recache_below_ttl;
  if (options.competes_for_recache && !item.has_recache_winner && (item.is_stale || expires_soon)) {
    item.has_recache_winner = true;
    decision.result.has_won_recache = true;
  }
  apply_new_expiry(context, item);
  if (decision.result.has_won_recache || item.expiry != context.current->expiry)
    decision.action = Action::kWrite;
  return decision;
}

Decision decide_concatenation(const Context& context, std::optional<Counter> counter) {
  const Operation& operation = context.operation;
  const Item& current = *context.current;
  const bool is_append = operation.opcode == Opcode::kAppend;
  Decision decision = make_write(context,
                                 {.value = is_append ? current.value : operation.value,
                                  .client_flags = current.client_flags,
                                  .expiry = current.expiry},
                                 counter);
  decision.value_suffix = is_append ? operation.value : current.value;
  return decision;
}

Decision decide_store(const Context& context) {
  const auto& [operation, options, current, now] = context;
  const Opcode opcode = operation.opcode;
  const bool is_concatenation = opcode == Opcode::kAppend || opcode == Opcode::kPrepend;
  const bool compares_cas = options.expected_cas && opcode != Opcode::kAdd;
  const std::optional<Counter> counter = compares_cas ? std::optional(Counter::kCasHits) : std::nullopt;
  Item item{.value = operation.value,
            .client_flags = operation.client_flags,
            .expiry = resolve_expiry(operation.expiry, now)};
  if (current == nullptr) {
    if (is_concatenation && options.autovivify_expiry) {
      item.expiry = resolve_expiry(*options.autovivify_expiry, now);
      return make_write(context, item);
    }
    if (compares_cas && !is_concatenation) return make_refusal(Status::kNotFound, Counter::kCasMisses);
    if (is_concatenation || opcode == Opcode::kReplace) return make_refusal(Status::kNotStored);
    return make_write(context, item);
  }
  if (opcode == Opcode::kAdd) return make_refusal(Status::kNotStored);
  if (has_cas_mismatch(context)) {
    if (is_concatenation || !options.invalidates || *options.expected_cas > current->cas) {
      return make_refusal(Status::kCasMismatch, Counter::kCasMismatches);
    }
    // A late write of an older version is kept, but as stale.
    item.expiry = current->expiry;
    item.is_stale = true;
    item.has_recache_winner = current->has_recache_winner;
  }
  return is_concatenation ? decide_concatenation(context, counter) : make_write(context, item, counter);
}

// decide_store, which the compiler reduces to the case that does not depend on the current item.
[[gnu::flatten]] Decision decide_plain_set(const Operation& operation, UnixSeconds now) {
  return decide_store({operation, kDefaultOptions, nullptr, now});
}

Decision decide_arithmetic(const Context& context, NumberBuffer& buffer) {
  const auto& [operation, options, current, now] = context;
  const bool is_increment = operation.opcode == Opcode::kIncrement;
  Counter counter = is_increment ? Counter::kIncrementMisses : Counter::kDecrementMisses;
  uint64_t number = options.initial_number;
  Item item;
  if (current == nullptr) {
    if (!options.autovivify_expiry) return make_refusal(Status::kNotFound, counter);
    item.expiry = resolve_expiry(*options.autovivify_expiry, now);
  } else {
    if (!current->value.empty() && has_cas_mismatch(context)) return make_refusal(Status::kCasMismatch);
    if (!absl::SimpleAtoi({current->value.data(), current->value.size()}, &number)) {
      return make_refusal(Status::kNotANumber);
    }
    number = is_increment ? number + options.delta : subtract_saturating(number, options.delta);
    counter = is_increment ? Counter::kIncrementHits : Counter::kDecrementHits;
    item = *current;  // A stale number stays stale.
  }
  apply_new_expiry(context, item);
  item.value = {buffer.data(), std::to_chars(buffer.begin(), buffer.end(), number).ptr};
  Decision decision = make_write(context, item, counter);
  decision.result.was_autovivified = current == nullptr;
  return decision;
}

Decision decide_delete(const Context& context) {
  if (context.current == nullptr) return make_refusal(Status::kNotFound, Counter::kDeleteMisses);
  if (has_cas_mismatch(context)) return make_refusal(Status::kCasMismatch, Counter::kDeleteMisses);
  const OperationOptions& options = context.options;
  if (!options.invalidates && !options.removes_value_only) {
    return {.action = Action::kRemove, .result = {.status = Status::kOk}, .counter = Counter::kDeleteHits};
  }
  Item item = *context.current;
  item.has_recache_winner = false;
  if (options.removes_value_only) item.value = {};
  item.is_stale = options.invalidates;
  apply_new_expiry(context, item);
  return make_write(context, item, Counter::kDeleteHits);
}

[[gnu::noinline]] Decision decide_command(const Operation& operation, const Item* current, UnixSeconds now,
                                          uint32_t max_value_bytes, NumberBuffer& number_buffer) {
  const Context context{operation, get_options(operation), current, now};
  switch (operation.opcode) {
    case Opcode::kNone:
      return make_refusal(Status::kNotFound);
    case Opcode::kGet:
    case Opcode::kTouch:
      return decide_get(context);
    case Opcode::kIncrement:
    case Opcode::kDecrement:
      return decide_arithmetic(context, number_buffer);
    case Opcode::kDelete:
      return decide_delete(context);
    default:
      break;
  }
  Decision decision = decide_store(context);
  if (decision.result.item.value.size() + decision.value_suffix.size() > max_value_bytes) {
    const bool replaces_value = operation.opcode == Opcode::kSet || operation.opcode == Opcode::kReplace;
    // As in memcached, an append or a prepend that would overflow the item is merely not stored.
    const bool overflows_item = operation.value.size() <= max_value_bytes;
    decision = make_refusal(overflows_item ? Status::kNotStored : Status::kTooLarge, Counter::kStoreFailures);
    if (replaces_value) decision.action = Action::kRemove;
  }
  return decision;
}

}  // namespace

UnixSeconds resolve_expiry(ClientExpiry expiry, UnixSeconds now) {
  if (expiry < 0) return 1;
  if (expiry > 0 && expiry <= kMaxRelativeExpiry) expiry += now;
  return static_cast<UnixSeconds>(std::min<ClientExpiry>(expiry, UINT32_MAX));
}

Decision decide_action(const Operation& operation, const Item* current, UnixSeconds now,
                       uint32_t max_value_bytes, NumberBuffer& number_buffer) {
  if (operation.opcode == Opcode::kSet && operation.options == nullptr &&
      operation.value.size() <= max_value_bytes) {
    return decide_plain_set(operation, now);
  }
  return decide_command(operation, current, now, max_value_bytes, number_buffer);
}

}  // namespace memtide
