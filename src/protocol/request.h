// Decoded requests. Each is an Operation for the cache, paired with a Request that says how to reply.
// All views point into the decoder's input, into the batch, or at static text.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cache/command/operation.h"

namespace memtide {

enum class RequestType : uint8_t {
  // The reply is a function of the request and of the operation's result.
  kTextGet,  // One key of a get or gat.
  kTextGetWithCas,
  kTextStore,
  kTextArithmetic,
  kTextTouch,
  kTextDelete,
  kTextFixedReply,  // `text` is the reply line.
  kMetaGet,         // For meta commands, `text` is the key and the flags as sent.
  kMetaSet,
  kMetaDelete,
  kMetaArithmetic,
  kMetaDebug,
  kBinary,
  kBinaryFixedReply,  // `binary_status`, with `text` as the body.

  // Control requests, which the session executes. Their opcode is kNone.
  kFlush,         // The operation's `expiry` is the delay.
  kStatistics,    // `text` names the group.
  kDump,          // `text` is the last line of the reply. See encode_listed_item.
  kAuthenticate,  // The operation's `key` is the user and its `value` the password.
};

struct Request {
  RequestType type = RequestType::kTextFixedReply;
  bool is_quiet = false;          // noreply, the meta flag q, or a quiet binary opcode.
  bool ends_key_list = false;     // The last key of a text retrieval.
  bool ends_touch_list = false;   // The last reply of a gat or gats that is executed as it arrives.
  bool returns_value = false;     // The meta flag v.
  bool returns_flags = false;     // A meta command has a flag that its reply repeats.
  uint8_t encoded_key_bytes = 0;  // The length of the key in a meta command's `text`.
  bool is_binary = false;
  uint8_t binary_opcode = 0;
  uint16_t binary_status = 0;
  uint32_t binary_opaque = 0;
  std::string_view text;

  bool is_text_get() const { return type == RequestType::kTextGet || type == RequestType::kTextGetWithCas; }
  bool is_control() const { return type >= RequestType::kFlush; }
};

// Reusable storage for up to kCapacity requests. Not thread-safe.
class RequestBatch {
 public:
  static constexpr size_t kCapacity = 4096;

  RequestBatch();

  size_t size() const { return size_; }
  std::span<Operation> get_operations() { return {operations_.data(), size_}; }
  std::span<const Request> get_requests() const { return {requests_.data(), size_}; }

  // Space for the results of a run of requests.
  std::span<OperationResult> get_results() { return results_; }

  struct Slot {
    Request& request;
    Operation& operation;
  };

  // Initializes the next slot, which joins the batch with commit_request. A decoder sets fields in the slot,
  // since copying a structure just after narrow stores to it stalls the processor.
  [[gnu::always_inline]] Slot stage_request() {
    if (size_ == slot_count_) [[unlikely]] {
      add_slot();
    }
    return {*std::construct_at(&requests_[size_]), *std::construct_at(&operations_[size_])};
  }
  Slot get_slot(size_t index) { return {requests_[index], operations_[index]}; }
  const Request& get_staged_request() const { return requests_[size_]; }
  Operation& get_staged_operation() { return operations_[size_]; }
  void commit_request() { ++size_; }
  // For requests that are not frequent. The arguments are copies, since they can be the staged slot.
  void add_request(Request request, Operation operation = {}) {
    const Slot slot = stage_request();
    slot.request = request;
    slot.operation = operation;
    commit_request();
  }
  // The results are valid until clear(). An incomplete request calls these each time that it is decoded.
  OperationOptions& add_options();
  std::string& add_key_storage();

  void clear() {
    size_ = 0;
    option_count_ = 0;
    key_count_ = 0;
  }

 private:
  void add_slot();

  size_t size_ = 0;
  size_t slot_count_ = 0;  // The size of the next two vectors.
  std::vector<Request> requests_;
  std::vector<Operation> operations_;
  // Operations point to these elements, which never move. They outlive clear(), to be reused.
  std::vector<std::unique_ptr<OperationOptions>> options_;
  std::deque<std::string> keys_;
  OperationOptions default_options_;  // A copy is faster than the `rep stos` of GCC's constructor.
  size_t option_count_ = 0;
  size_t key_count_ = 0;
  std::array<OperationResult, 16> results_;
};

// The operation that replaces a storage command whose value is too large to buffer. A command that
// would have overwritten the key's value removes it, so that no outdated value survives.
Operation make_oversized_store_operation(const Operation& store);

}  // namespace memtide
