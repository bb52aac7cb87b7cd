// Changes bytes of a valid manifest or tracker state, under a valid checksum. The restoration must either
// succeed or return an error.
#include <fuzzer/FuzzedDataProvider.h>

#include "serialization/checked_state.h"
#include "tests/manifest/sample_states.h"

namespace memtide {
namespace {

// Most of a manifest's main part is tables of numbers, after its structure.
void change_bytes(FuzzedDataProvider& input, std::string& bytes) {
  const size_t length = input.ConsumeBool() ? bytes.size() : std::min<size_t>(bytes.size(), 4096);
  while (input.remaining_bytes() > 0) {
    const auto position = input.ConsumeIntegralInRange<size_t>(0, std::min(length, bytes.size()));
    const auto removed_count = input.ConsumeIntegralInRange<size_t>(0, 3);
    bytes.replace(position, removed_count,
                  input.ConsumeBytesAsString(input.ConsumeBool() ? removed_count : 5));
  }
}

void run_input(FuzzedDataProvider& input) {
  static CacheHarness harness(kSampleTenant);
  static const std::vector<std::string> kManifest = (store_sample_items(harness), harness.save_manifest());
  static const std::array kTrackers{make_sample_tracker(0), make_sample_tracker(1)};
  const auto index = input.ConsumeIntegralInRange<size_t>(0, kTrackers.size() + kManifest.size() - 1);
  if (index < kTrackers.size()) {
    SampleTracker tracker = kTrackers.at(index);
    change_bytes(input, tracker.state);
    tracker.restore_tracker();
    return;
  }
  std::vector<std::string> parts = kManifest;
  std::string& part = parts[index - kTrackers.size()];
  part = std::string(verify_state_trailer(part));
  change_bytes(input, part);
  part = append_state_trailer(part);
  std::ignore = harness.restore_manifest(parts);
}

}  // namespace
}  // namespace memtide

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  memtide::run_input(input);
  return 0;
}
