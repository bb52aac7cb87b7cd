#include "cache/command/commands.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <charconv>
#include <memory>
#include <utility>

#include "base/arithmetic.h"

namespace memtide {
namespace {

using Action = Decision::Action;

constexpr ClientExpiry kMaxRelativeExpiry = ClientExpiry{30} * 24 * 60 * 60;
// 2101-01-01. From here to 2^32, an expiry is a negative number that a client has cast to 32 unsigned bits.
constexpr ClientExpiry kMinWrappedExpiry = 4'133'980'800;
constexpr OperationOptions kDefaultOptions;

// The inputs and the output of one decision.
struct Context {
  const Operation& operation;
  const OperationOptions& options;
  bool is_found;
  UnixSeconds now;
  Decision& decision;
  Item& item = decision.result.item;
};

const OperationOptions& get_options(const Operation& operation) {
  return operation.options != nullptr ? *operation.options : kDefaultOptions;
}

// A decision whose result has no item.
void report_status(const Context& context, Status status, std::optional<Counter> counter = std::nullopt) {
  context.decision.action = Action::kKeep;
  context.decision.result.status = status;
  context.decision.counter = counter;
  context.item.set_value({});
}

// A write that changes the value, and so the CAS token.
void request_write(const Context& context, std::optional<Counter> counter = std::nullopt) {
  context.item.key = context.operation.key;
  context.item.cas = context.options.new_cas.value_or(0);
  context.decision.action = Action::kWrite;
  context.decision.result.status = Status::kOk;
  context.decision.needs_new_cas = !context.options.new_cas;
  context.decision.counter = counter;
}

void reset_item(const Context& context, ClientExpiry expiry) {
  std::construct_at(&context.item)->expiry = resolve_expiry(expiry, context.now);
}

bool has_cas_mismatch(const Context& context) {
  return context.options.expected_cas && *context.options.expected_cas != context.item.cas;
}

void apply_new_expiry(const Context& context) {
  context.decision.result.previous_expiry = context.item.expiry;
  if (context.options.new_expiry)
    context.item.expiry = resolve_expiry(*context.options.new_expiry, context.now);
}

void autovivify_item(const Context& context) {
  reset_item(context, *context.options.autovivify_expiry);
  context.decision.result.was_autovivified = true;
}

void decide_get(const Context& context) {
  const auto& [operation, options, is_found, now, decision, item] = context;
  const bool is_touch = operation.opcode == Opcode::kTouch;
  const Counter miss_counter = is_touch ? Counter::kTouchMisses : Counter::kGetMisses;
  if (!is_found) {
    if (!options.autovivify_expiry) return report_status(context, Status::kNotFound, miss_counter);
    autovivify_item(context);
    item.has_recache_winner = decision.result.has_won_recache = true;
    return request_write(context, miss_counter);
  }
  decision.result.status = Status::kOk;
  decision.counter = is_touch ? Counter::kTouchHits : Counter::kGetHits;
  const UnixSeconds old_expiry = item.expiry;
  apply_new_expiry(context);
  const UnixSeconds compared_expiry = options.recache_follows_touch ? item.expiry : old_expiry;
  const bool expires_soon = options.recache_below_ttl && compared_expiry != 0 &&
                            compared_expiry < resolve_expiry(*options.recache_below_ttl, now);
  if (options.competes_for_recache && !item.has_recache_winner && (item.is_stale || expires_soon)) {
    item.has_recache_winner = decision.result.has_won_recache = true;
  }
  if (item.expiry != old_expiry) decision.action = Action::kSetExpiry;
  if (decision.result.has_won_recache) decision.action = Action::kWrite;
  decision.is_in_place = true;
}

// Replaces the item with the operation's.
void request_store(const Context& context, ClientExpiry expiry,
                   std::optional<Counter> counter = std::nullopt) {
  reset_item(context, expiry);
  context.item.set_value(context.operation.get_value());
  context.item.client_flags = context.operation.client_flags;
  request_write(context, counter);
}

void request_concatenation(const Context& context) {
  Item& item = context.item;
  const bool is_append = context.operation.opcode == Opcode::kAppend;
  context.decision.value_suffix = is_append ? context.operation.get_value() : item.get_value();
  if (!is_append) item.set_value(context.operation.get_value());
  item.is_stale = item.has_recache_winner = false;
  request_write(context, std::nullopt);
}

void decide_store(const Context& context) {
  const auto& [operation, options, is_found, now, decision, item] = context;
  const Opcode opcode = operation.opcode;
  const bool is_concatenation = memtide::is_concatenation(operation);
  const bool compares_cas = options.expected_cas && opcode != Opcode::kAdd;
  const std::optional<Counter> counter = compares_cas ? std::optional(Counter::kCasHits) : std::nullopt;
  if (!is_found) {
    if (is_concatenation && options.autovivify_expiry)
      return request_store(context, *options.autovivify_expiry);
    if (compares_cas && !is_concatenation)
      return report_status(context, Status::kNotFound, Counter::kCasMisses);
    if (is_concatenation || opcode == Opcode::kReplace) return report_status(context, Status::kNotStored);
    return request_store(context, operation.expiry);
  }
  if (opcode == Opcode::kAdd) return report_status(context, Status::kNotStored);
  if (!has_cas_mismatch(context)) {
    return is_concatenation ? request_concatenation(context)
                            : request_store(context, operation.expiry, counter);
  }
  if (is_concatenation || !options.invalidates || *options.expected_cas > item.cas) {
    return report_status(context, Status::kCasMismatch,
                         is_concatenation ? std::nullopt : std::optional(Counter::kCasMismatches));
  }
  // A late write of an older version is kept, but as stale. The expiry and the recache winner remain.
  item.set_value(operation.get_value());
  item.client_flags = operation.client_flags;
  item.is_stale = true;
  request_write(context, counter);
}

// decide_store, which the compiler reduces to the case that does not depend on the current item.
[[gnu::flatten]] void decide_plain_set(const Operation& operation, UnixSeconds now, Decision& decision) {
  decide_store({operation, kDefaultOptions, false, now, decision});
}

// As in memcached, white space may precede the number, and white space or a NUL byte ends it.
bool parse_number(std::string_view value, uint64_t& number) {
  const auto [parsed_end, error] = std::from_chars(value.begin(), value.end(), number);
  if (error == std::errc() && parsed_end == value.end()) return true;
  const auto* first = std::ranges::find_if_not(value, absl::ascii_isspace);
  const auto* last =
      std::find_if(first, value.end(), [](char byte) { return byte == 0 || absl::ascii_isspace(byte); });
  return absl::SimpleAtoi({first, static_cast<size_t>(last - first)}, &number);
}

void decide_arithmetic(const Context& context, NumberBuffer& buffer) {
  const auto& [operation, options, is_found, now, decision, item] = context;
  const bool is_increment = operation.opcode == Opcode::kIncrement;
  const Counter miss_counter = is_increment ? Counter::kIncrementMisses : Counter::kDecrementMisses;
  std::optional<Counter> counter;  // Creating the item is neither a hit nor a miss.
  uint64_t number = options.initial_number;
  if (!is_found) {
    if (!options.autovivify_expiry) return report_status(context, Status::kNotFound, miss_counter);
    autovivify_item(context);
  } else {  // A stale number stays stale.
    if (item.get_value_bytes() > 0 && has_cas_mismatch(context))
      return report_status(context, Status::kCasMismatch);
    if (!parse_number(item.value, number)) return report_status(context, Status::kNotANumber);
    number = is_increment ? number + options.delta : subtract_saturating(number, options.delta);
    counter = is_increment ? Counter::kIncrementHits : Counter::kDecrementHits;
    apply_new_expiry(context);
  }
  const std::string_view digits(buffer.data(), std::to_chars(buffer.begin(), buffer.end(), number).ptr);
  decision.is_in_place = is_found && digits.size() <= item.value.size();
  item.value = digits;
  request_write(context, counter);
}

void decide_delete(const Context& context) {
  const auto& [operation, options, is_found, now, decision, item] = context;
  if (!is_found) return report_status(context, Status::kNotFound, Counter::kDeleteMisses);
  if (has_cas_mismatch(context)) return report_status(context, Status::kCasMismatch, Counter::kDeleteMisses);
  if (!options.invalidates && !options.removes_value_only) {
    report_status(context, Status::kOk, Counter::kDeleteHits);
    decision.action = Action::kRemove;
    return;
  }
  if (options.removes_value_only) {  // An empty item replaces it.
    reset_item(context, 0);
    item.client_flags = operation.client_flags;
  }
  item.has_recache_winner = false;
  item.is_stale = options.invalidates;
  decision.is_in_place = !options.removes_value_only;
  apply_new_expiry(context);
  request_write(context, options.invalidates ? std::nullopt : std::optional(Counter::kDeleteHits));
}

[[gnu::noinline]] void decide_command(const Operation& operation, bool is_found, UnixSeconds now,
                                      uint32_t max_value_bytes, NumberBuffer& number_buffer,
                                      Decision& decision) {
  const Context context{operation, get_options(operation), is_found, now, decision};
  if (is_found) {  // Without a temporary, whose copy would stall.
    ValueView& value = decision.found_value;
    std::tie(value.bytes, value.chain, value.chain_bytes, value.is_compressed) = std::tie(
        context.item.value, context.item.chain, context.item.chain_bytes, context.item.is_compressed);
  }
  switch (operation.opcode) {
    case Opcode::kNone:
      return report_status(context, Status::kNotFound);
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
  decide_store(context);
  if (context.item.get_value_bytes() + decision.value_suffix.size() > max_value_bytes) {
    const bool replaces_value = operation.opcode == Opcode::kSet || operation.opcode == Opcode::kReplace;
    // As in memcached, an append or a prepend that would overflow the item is merely not stored.
    const bool overflows_item = operation.get_value().size() <= max_value_bytes;
    report_status(context, overflows_item ? Status::kNotStored : Status::kTooLarge, Counter::kStoreFailures);
    if (replaces_value) decision.action = Action::kRemove;
  }
}

}  // namespace

UnixSeconds resolve_expiry(ClientExpiry expiry, UnixSeconds now) {
  if (expiry < 0 || (expiry >= kMinWrappedExpiry && expiry <= UINT32_MAX)) return 1;
  if (expiry > 0 && expiry <= kMaxRelativeExpiry) expiry += now;
  return static_cast<UnixSeconds>(std::min<ClientExpiry>(expiry, UINT32_MAX));
}

void decide_action(const Operation& operation, bool is_found, UnixSeconds now, uint32_t max_value_bytes,
                   NumberBuffer& number_buffer, Decision& decision) {
  decision.result.has_won_recache = decision.result.was_autovivified = decision.result.was_unavailable =
      false;
  if (operation.opcode == Opcode::kSet && operation.options == nullptr &&
      operation.value.size() <= max_value_bytes) {
    return decide_plain_set(operation, now, decision);
  }
  decide_command(operation, is_found, now, max_value_bytes, number_buffer, decision);
}

}  // namespace memtide
