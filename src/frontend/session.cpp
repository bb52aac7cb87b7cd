#include "frontend/session.h"

#include <array>
#include <utility>
#include <vector>

#include "frontend/statistics.h"

namespace memtide {
namespace {

// Requests whose memory accesses are prefetched together.
constexpr size_t kGroupSize = 64;
// Collecting statistics takes about as long as copying this much.
constexpr size_t kControlRequestWorkBytes = 16 * kKiB;

// The reply to an abandoned write that has invalidated its key, which a client can read after a half-close.
// It is that of a store that was evicted at once, or of an update of an evicted item.
Status get_invalidation_status(const Operation& operation) {
  switch (operation.opcode) {
    case Opcode::kSet:
      return needs_current_item(operation) ? Status::kNotFound : Status::kOk;
    case Opcode::kAdd:
      return Status::kOk;
    case Opcode::kReplace:
    case Opcode::kAppend:
    case Opcode::kPrepend:
      return Status::kNotStored;
    default:
      return Status::kNotFound;
  }
}

}  // namespace

// Moves the large values of one group between the cache and the channel, and orders its mutations.
class Session::ValueTransfer final : public AccessClient {
 public:
  ValueTransfer(Session& session, ReplyBuffer& output) : session_(session), output_(output) {}

  void release_values() override {
    if (output_.has_references()) {
      session_.work_bytes_ += output_.size();
      session_.channel_.send_replies(output_);
    }
  }

  bool receive_value(std::span<char> destination) override {
    has_received_value_ = true;
    std::array<char, 2> bytes{};
    const std::string_view terminator = get_terminator();
    const bool is_valid =
        session_.channel_.receive_value(destination, std::span(bytes).first(terminator.size())) &&
        std::string_view(bytes.data(), terminator.size()) == terminator;
    session_.decoder_.is_closed |= !is_valid;  // What follows may be more of the value.
    return is_valid;
  }

  bool admit_mutation(uint64_t hash) override {
    const InputArrival& arrival = session_.arrival_;
    const TimePoint flush_time = session_.context_.tenant.get_flush_arrival_time();
    return !arrival.is_overtaken(
               session_.context_.recent_writes.record_mutation(hash, arrival.get_arrival_time())) &&
           !arrival.is_overtaken({flush_time, flush_time});
  }

  // Skips the rest of a partial set that the cache has refused.
  void discard_unread_value(const Operation& operation) const {
    if (!has_received_value_ && operation.get_unread_value_bytes() > 0) {
      session_.decoder_.discard_bytes = operation.get_unread_value_bytes() + get_terminator().size();
    }
  }

 private:
  std::string_view get_terminator() const {
    return session_.decoder_.protocol == WireProtocol::kBinary ? "" : "\r\n";
  }

  Session& session_;
  ReplyBuffer& output_;
  bool has_received_value_ = false;
};

Session::Session(const SessionContext& context, ClientChannel& channel,
                 std::function<void()> on_remote_complete)
    : context_(context),
      channel_(channel),
      on_remote_complete_(std::move(on_remote_complete)),
      decoder_{.max_value_bytes = context.tenant.cache->get_max_value_bytes()} {}

Session::Progress Session::process_requests(ByteBuffer& input, ReplyBuffer& output, TimePoint now,
                                            UnixSeconds unix_now, CallOptions options) {
  Progress total{.state = State::kYielded};
  work_bytes_ = 0;
  // Large remote items are freed soonest by finishing the input.
  is_restricted_ = options.is_restricted && get_remote_bytes() <= 2 * kMaxRestrictedBytes;
  decoder_.decodes_partial_set = options.receives_value;
  while (total.state == State::kYielded && total.request_count < kMaxRequestsPerCall && has_budget(output)) {
    const Progress group = process_group(input, output, now, unix_now);
    total = {group.state, total.request_count + group.request_count, work_bytes_};
    if (is_restricted_ && total.state == State::kNeedsMemory && output.size() + work_bytes_ > 0) {
      return {State::kYielded, total.request_count, work_bytes_};  // The request may fit the next call.
    }
  }
  if (total.state == State::kNeedsInput) {
    remote_items_.clear();
  }
  return total;
}

bool Session::has_revoked_credential() const {
  const AccessPolicy& policy = *context_.policy;
  return credential_ && policy.requires_authentication() && !policy.accepts_credential(*credential_);
}

Session::Progress Session::process_group(ByteBuffer& input, ReplyBuffer& output, TimePoint now,
                                         UnixSeconds unix_now) {
  decoder_.offers_authentication = context_.policy->requires_authentication();
  decoder_.requires_authentication = decoder_.offers_authentication && !credential_;
  // Authentication changes how the next request is decoded.
  const size_t group_size = decoder_.requires_authentication ? 1 : kGroupSize;
  const DecoderState initial_decoder = decoder_;
  RequestBatch& batch = context_.batch;
  batch.clear();
  const size_t decoded_bytes = decode_requests(decoder_, input.get_bytes(), batch, group_size);
  const std::span<Operation> operations = batch.get_operations();
  const std::span<const Request> requests = batch.get_requests();

  auto [state, index, work_bytes] =
      execute_operations(input.get_bytes().substr(decoded_bytes), output, now, unix_now);
  // These take locks and can block, which is not allowed during a CacheAccess.
  if (state == State::kYielded && index < operations.size() && requests[index].is_control() &&
      requests[index].type != RequestType::kFlush) {
    execute_control_request(requests[index], operations[index], output);
    work_bytes_ += kControlRequestWorkBytes;
    ++index;
  }

  if (index < operations.size()) {  // Rewinds to the first unexecuted request.
    decoder_ = initial_decoder;
    batch.clear();
    input.consume(decode_requests(decoder_, input.get_bytes(), batch, index));
    return {state, index};
  }
  input.consume(decoded_bytes);
  if (decoder_.is_closed) {
    return {State::kClosed, index};
  }
  return {index < group_size || input.empty() ? State::kNeedsInput : State::kYielded, index};
}

Session::Progress Session::execute_operations(std::string_view undecoded_input, ReplyBuffer& output,
                                              TimePoint now, UnixSeconds unix_now) {
  const std::span<Operation> operations = context_.batch.get_operations();
  const std::span<const Request> requests = context_.batch.get_requests();
  if (operations.empty()) {
    return {State::kYielded};
  }
  ValueTransfer transfer(*this, output);
  CacheAccess access(*context_.tenant.cache, context_.worker_index, remote_items_, now, unix_now, &transfer);
  access.prepare_operations(operations);
  for (const Operation& operation : operations) {
    if (operation.opcode > Opcode::kGet) context_.recent_writes.prefetch_key(operation.hash);
  }
  State state = State::kYielded;
  size_t index = 0;
  for (; index < operations.size() && has_budget(output); ++index) {
    if (operations[index].opcode == Opcode::kGet && !is_restricted_) {
      index = execute_plain_gets(access, index, output, unix_now);
      if (index == operations.size() || !has_budget(output)) break;
    }
    const Operation& operation = operations[index];
    if (requests[index].is_control()) [[unlikely]] {
      if (requests[index].type != RequestType::kFlush) break;
      context_.tenant.record_flush_arrival(arrival_.get_arrival_time());
      access.flush_items(operation.expiry);
      work_bytes_ += kMaxOutputBytes;  // Its cost grows with the tenant's pages.
      encode_reply(requests[index], operation, {.status = Status::kOk}, unix_now, output);
      continue;
    }
    if (is_restricted_ && output.size() + work_bytes_ + operation.read_size_bound > kMaxRestrictedBytes) {
      state = State::kNeedsMemory;
      break;
    }
    const OperationResult result = execute_operation(access, operation);
    if (result.status == Status::kNeedsRemoteRead || result.status == Status::kWouldBlock) {
      state = result.status == Status::kWouldBlock ? State::kBlocked : State::kAwaitsRemote;
      break;
    }
    // A short request, such as touch or append, can copy a whole item.
    if (operation.opcode != Opcode::kGet && operation.opcode != Opcode::kSet) {
      work_bytes_ += result.item.value.size();
    }
    encode_reply(requests[index], operation, result, unix_now, output);
  }
  transfer.release_values();
  if (state == State::kAwaitsRemote) {
    start_remote_reads(access, undecoded_input, index);
  } else if (index == operations.size()) {
    transfer.discard_unread_value(operations.back());
  }
  return {state, index};
}

OperationResult Session::execute_operation(CacheAccess& access, const Operation& operation) {
  OperationResult result = access.execute_operation(operation);
  while (result.status == Status::kNotAdmitted) [[unlikely]] {
    const TimePoint check_time = Clock::now();
    if (arrival_.has_closed() || channel_.has_peer_closed()) {
      arrival_.record_close();
      Operation removal{.opcode = Opcode::kDelete, .is_result_ignored = true, .key = operation.key};
      access.prepare_operations({&removal, 1});
      access.execute_operation(removal);
      context_.get_counters().abandoned_writes.add(1);
      return {.status = get_invalidation_status(operation)};
    }
    arrival_.record_open_time(check_time);
    result = access.execute_operation(operation);
  }
  return result;
}

size_t Session::execute_plain_gets(CacheAccess& access, size_t index, ReplyBuffer& output,
                                   UnixSeconds unix_now) {
  RequestBatch& batch = context_.batch;
  const std::span<OperationResult> results = batch.get_results();
  size_t count = 0;
  do {
    const std::span<const Operation> operations = batch.get_operations().subspan(index);
    count = access.execute_plain_gets(operations, results, kMaxOutputBytes - output.size() - work_bytes_);
    encode_replies(
        {batch.get_requests().subspan(index, count), operations.first(count), results.first(count)}, unix_now,
        output);
    index += count;
  } while (count == results.size() && index < batch.size() && has_budget(output));
  return index;
}

// Decodes beyond the group, so that one round trip covers a whole multi-get or pipeline.
void Session::start_remote_reads(CacheAccess& access, std::string_view undecoded_input, size_t first_index) {
  RequestBatch& batch = context_.batch;
  const size_t prepared_count = batch.size();
  decode_requests(decoder_, undecoded_input, batch, RequestBatch::kCapacity);
  const std::span<Operation> operations = batch.get_operations();
  for (size_t index = prepared_count; index < operations.size(); index += kGroupSize) {
    access.prepare_operations(operations.subspan(index, std::min(kGroupSize, operations.size() - index)));
  }
  size_t end_index = is_restricted_ ? first_index + 1 : operations.size();
  for (size_t byte_count = operations[first_index].read_size_bound; end_index < operations.size();
       ++end_index) {
    byte_count += operations[end_index].read_size_bound;
    if (byte_count > kMaxRestrictedBytes) break;
  }
  access.start_remote_reads(operations.subspan(first_index, end_index - first_index), context_.page_reader,
                            on_remote_complete_);
}

void Session::execute_control_request(const Request& request, const Operation& operation,
                                      ReplyBuffer& output) {
  if (request.type == RequestType::kAuthenticate) {
    const Status status = authenticate_client(operation) ? Status::kOk : Status::kNotStored;
    encode_reply(request, {}, {.status = status}, 0, output);
    return;
  }
  std::vector<Statistic> statistics;
  const StatisticsOutcome outcome =
      collect_statistics(request.text, context_.tenant, context_.policy->get_config(), statistics);
  encode_statistics(request, outcome, statistics, output);
}

bool Session::authenticate_client(const Operation& credentials) {
  const CredentialDigest digest = compute_credential_digest(credentials.key, credentials.value);
  const bool is_accepted = context_.policy->accepts_credential(digest);
  context_.get_counters().authentication_commands.add(1);
  if (is_accepted) {
    credential_ = digest;
  } else {
    context_.get_counters().authentication_failures.add(1);
  }
  return is_accepted;
}

}  // namespace memtide
