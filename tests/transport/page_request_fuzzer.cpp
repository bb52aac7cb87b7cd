// Runs an arbitrary request stream, split arbitrarily, from a borrower of one page. No byte that it did not
// write may reach it, and no other page may change.
#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>

#include "tests/transport/page_stream.h"
#include "transport/page/page_request_processor.h"

namespace memtide {
namespace {

constexpr uint32_t kPageCount = 3;
constexpr PageCapability kLease{.borrower = 1, .page = 1, .generation = 0};
constexpr char kSecretByte = 0x5a;  // Removed from the payloads.

void fuzz_page_requests(FuzzedDataProvider& input) {
  static const PageArena kArena(kMinPageBytes, kPageCount);
  static PageFence fence(kArena);
  std::fill_n(kArena.get_page(0), kPageCount * kMinPageBytes, kSecretByte);
  fence.grant_page(kLease);
  PageRequestProcessor processor(fence, kLease.borrower, kRequestKey, kReplyKey);
  BatchHeaderEncoder encoder(kRequestKey);
  BatchReader<PageReply> reader(kReplyKey);

  std::vector<char> buffer(PageRequestProcessor::kMaxHeaderBytes +
                           input.ConsumeIntegralInRange<size_t>(16, 4096));
  for (bool is_open = true; is_open && input.remaining_bytes() > 0;) {
    if (input.ConsumeIntegral<uint8_t>() == UINT8_MAX) fence.revoke_page(kLease.page);
    std::string requests = input.ConsumeBytesAsString(input.ConsumeIntegral<uint8_t>());
    // The borrower has the key, so the bytes become the entries of a batch unless a payload is due.
    if (processor.get_missing_bytes() == 0 && !requests.empty()) {
      const std::string entries = std::exchange(requests, {});
      encoder.append_header(entries, requests);
    } else {
      std::ranges::replace(requests, kSecretByte, 0);
    }
    std::span<const char> remaining = requests;
    for (bool has_replies = true; is_open && has_replies;) {
      const Result<std::span<const char>> batch = processor.process_requests(remaining, buffer);
      is_open = batch.has_value();
      std::vector<ReceivedEntry<PageReply>> replies;
      if (is_open && !read_entries(reader, *batch, replies)) std::abort();
      for (const auto& [reply, payload] : replies) {
        if (payload.find(kSecretByte) != std::string::npos) std::abort();
      }
      has_replies = !replies.empty();
    }
    if (is_open && !remaining.empty()) std::abort();
  }
  static const std::string kUnchangedPage(kMinPageBytes, kSecretByte);
  for (const PageIndex page : {0, 2}) {
    if (std::string_view(kArena.get_page(page), kMinPageBytes) != kUnchangedPage) std::abort();
  }
}

}  // namespace
}  // namespace memtide

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  memtide::fuzz_page_requests(input);
  return 0;
}
