// One connection's load in the data path benchmark, without a socket. A round sends one step's command for
// each of `depth` keys, and ends when all replies are verified. Not thread-safe.
//
// Each key has one value for the whole benchmark, so all connections can share hot keys. A sequence of
// several steps uses keys that no other connection uses, and restores their values.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "tools/client/wire_codec.h"
#include "tools/workload/item_format.h"
#include "tools/workload/random.h"

namespace memtide::bench {

struct Dataset {
  uint32_t key_count = 0;
  uint32_t value_bytes = 0;
};

inline constexpr uint32_t kDatasetKeyBytes = 30;

// The keys and values of every Dataset. Values have version 0.
const ItemFormat& get_dataset_format();

// Which part of the key's value a storage command sends. kCounter is a decimal number instead.
enum class Payload : uint8_t { kWhole, kHead, kTail, kCounter };

struct Step {
  Verb verb = Verb::kGet;
  Payload payload = Payload::kWhole;
};

struct LoadShape {
  Protocol protocol = Protocol::kText;
  std::vector<Step> steps = {{}};
  uint32_t depth = 1;
  bool is_multi_get = false;  // Text protocol: one get for all keys of a round.
  double set_share = 0;       // Of keys for which a set replaces the step's command.
  double alpha = 0;           // Zipf exponent. 0 is uniform.
  uint32_t connection_count = 64;
  double keys_per_second = 0;  // Open loop at this rate, or closed loop if it is 0.
  bool is_prefill = false;     // Visits each key once, in order.
  bool adds_keys = false;      // A prefill starts after the dataset's last key, and has no end.
  bool fills_misses = false;   // The round after a miss sets the key.
};

struct RoundCounters {
  uint64_t operations = 0;  // One for each key and step.
  uint64_t hits = 0;
  uint64_t misses = 0;
  uint64_t failures = 0;  // Mutations that were not applied.
  uint64_t wrong_values = 0;
};

class RoundSession {
 public:
  // The references outlive the session. Sessions on one thread may share `engine` and `counters`.
  RoundSession(const Dataset& dataset, const LoadShape& shape, uint32_t connection_index,
               RandomEngine& engine, RoundCounters& counters);

  // Appends the next round to the output. Returns false at the end of a prefill.
  bool start_round();
  // Processes the complete replies at the start of `input`, and returns their size.
  Result<size_t> consume_replies(std::string_view input);

  bool is_round_pending() const { return next_slot_ < slots_.size() || is_in_text_retrieval_; }
  // True if stopping now would leave keys with other values.
  bool is_mid_sequence() const { return next_step_ != 0; }
  std::string& get_output() { return output_; }

 private:
  struct Slot {
    KeyId key = 0;
    Verb verb = Verb::kGet;
    uint64_t number = 0;  // The CAS token, or the counter's expected value.
  };

  void choose_keys();
  void append_slot_request(Slot& slot, Payload payload);
  bool process_text_retrieval(const WireReply& reply);
  void complete_slot(const WireReply& reply);

  const Dataset& dataset_;
  const LoadShape& shape_;
  uint32_t connection_index_;
  RandomEngine& engine_;
  RoundCounters& counters_;
  ZipfSampler zipf_;
  std::vector<Slot> slots_;
  size_t next_slot_ = 0;
  size_t next_step_ = 0;
  bool is_in_text_retrieval_ = false;  // Its END line is outstanding.
  size_t retrieval_end_slot_ = 0;
  uint64_t next_prefill_key_;
  uint64_t prefill_end_key_;
  std::vector<KeyId> missed_keys_;
  std::string output_;
  std::string key_buffer_;
  std::string value_buffer_;
};

}  // namespace memtide::bench
