#include "frontend/session.h"

#include <utility>
#include <vector>

#include "frontend/statistics.h"

namespace memtide {
namespace {

// Requests whose memory accesses are prefetched together.
constexpr size_t kGroupSize = 64;
// Collecting statistics takes about as long as copying this much.
constexpr size_t kControlRequestWorkBytes = 16 * kKiB;

}  // namespace

Session::Session(const SessionContext& context, std::function<void()> on_remote_complete)
    : context_(context),
      on_remote_complete_(std::move(on_remote_complete)),
      decoder_{.max_value_bytes = context.tenant.cache->get_max_value_bytes()} {}

Session::Progress Session::process_requests(ByteBuffer& input, ByteBuffer& output, TimePoint now,
                                            UnixSeconds unix_now) {
  Progress total{.state = State::kYielded};
  work_bytes_ = 0;
  while (total.state == State::kYielded && total.request_count < kMaxRequestsPerCall && has_budget(output)) {
    const Progress group = process_group(input, output, now, unix_now);
    total = {group.state, total.request_count + group.request_count, work_bytes_};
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

Session::Progress Session::process_group(ByteBuffer& input, ByteBuffer& output, TimePoint now,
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

  State state = State::kYielded;
  size_t index = 0;
  if (!operations.empty()) {
    CacheAccess access(*context_.tenant.cache, context_.worker_index, remote_items_, now, unix_now);
    access.prepare_operations(operations);
    for (; index < operations.size() && has_budget(output); ++index) {
      if (requests[index].is_control()) [[unlikely]] {
        if (requests[index].type != RequestType::kFlush) break;
        access.flush_items(operations[index].expiry);
        work_bytes_ += kMaxOutputBytes;  // Its cost grows with the tenant's pages.
        encode_reply(requests[index], operations[index], {.status = Status::kOk}, unix_now, output);
        continue;
      }
      const OperationResult result = access.execute_operation(operations[index]);
      if (result.status == Status::kNeedsRemoteRead) {
        start_remote_reads(access, input.get_bytes().substr(decoded_bytes), index);
        state = State::kAwaitsRemote;
        break;
      }
      // A short request, such as touch or append, can copy a whole item.
      const Opcode opcode = operations[index].opcode;
      if (opcode != Opcode::kGet && opcode != Opcode::kSet) work_bytes_ += result.item.value.size();
      encode_reply(requests[index], operations[index], result, unix_now, output);
    }
  }
  // These take locks and make system calls, which is not allowed during a CacheAccess.
  if (index < operations.size() && requests[index].is_control() &&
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

// Decodes beyond the group, so that one round trip covers a whole multi-get or pipeline.
void Session::start_remote_reads(CacheAccess& access, std::string_view undecoded_input, size_t first_index) {
  RequestBatch& batch = context_.batch;
  const size_t prepared_count = batch.size();
  decode_requests(decoder_, undecoded_input, batch, RequestBatch::kCapacity);
  const std::span<Operation> operations = batch.get_operations();
  for (size_t index = prepared_count; index < operations.size(); index += kGroupSize) {
    access.prepare_operations(operations.subspan(index, std::min(kGroupSize, operations.size() - index)));
  }
  access.start_remote_reads(operations.subspan(first_index), context_.page_reader, on_remote_complete_);
}

void Session::execute_control_request(const Request& request, const Operation& operation,
                                      ByteBuffer& output) {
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
