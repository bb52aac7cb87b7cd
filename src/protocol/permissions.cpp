#include "protocol/permissions.h"

#include "protocol/binary_format.h"

namespace memtide {
namespace {

// As in memcached, noreply hides an error, and the meta flag q and a quiet binary opcode do not.
Request make_refusal(Request request, std::string_view line) {
  if (request.is_binary) {
    request.type = RequestType::kBinaryFixedReply;
    request.binary_status = kBinaryAuthenticationFailure.code;
    request.text = line.substr(line.find(' ') + 1);
    return request;
  }
  const bool is_meta = request.type >= RequestType::kMetaGet && request.type <= RequestType::kMetaDebug;
  return {.is_quiet = request.is_text_get() ? !request.ends_key_list : request.is_quiet && !is_meta,
          .text = line};
}

bool is_read(const Request& request, const Operation& operation) {
  if (operation.opcode == Opcode::kNone)
    return request.type != RequestType::kFlush && !request.ends_touch_list &&
           (request.type != RequestType::kStatistics || request.text != "reset");
  const OperationOptions* options = operation.options;
  return operation.opcode == Opcode::kGet &&
         (options == nullptr ||
          (!options->new_expiry && !options->autovivify_expiry && !options->recache_below_ttl));
}

}  // namespace

Request make_write_refusal(const Request& request) {
  return make_refusal(request, "CLIENT_ERROR this user is read-only");
}

void enforce_permissions(Permissions permissions, RequestBatch& batch, size_t first_index) {
  for (size_t index = first_index; index < batch.size(); ++index) {
    const auto [request, operation] = batch.get_slot(index);
    if (request.type == RequestType::kFlush && !permissions.may_flush) {
      request = make_refusal(request, "CLIENT_ERROR flush_all not allowed");
      operation = {};
    }
    if (permissions.may_write) continue;
    if (!is_read(request, operation)) {
      request = make_write_refusal(request);
      operation = {};
    } else if (operation.options != nullptr) {
      // The winner of a stale item is the only client that refills it.
      OperationOptions& options = batch.add_options() = *operation.options;
      options.competes_for_recache = false;
      operation.options = &options;
    }
  }
}

}  // namespace memtide
