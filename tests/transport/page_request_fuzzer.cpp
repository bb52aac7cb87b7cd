// Runs an arbitrary request stream, split arbitrarily, from a borrower of one page. No byte that it did not
// write may reach it, and no other page may change.
#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>

#include "transport/page/page_request_processor.h"

namespace memtide {
namespace {

constexpr uint32_t kPageCount = 3;
constexpr PageCapability kLease{.borrower = 1, .page = 1, .generation = 0};
constexpr char kSecretByte = 0x5a;  // Removed from the input.

void fuzz_page_requests(FuzzedDataProvider& input) {
  static const PageArena kArena(kMinPageBytes, kPageCount);
  static PageFence fence(kArena);
  std::fill_n(kArena.get_page(0), kPageCount * kMinPageBytes, kSecretByte);
  fence.grant_page(kLease);
  PageRequestProcessor processor(fence, kLease.borrower);

  std::vector<char> replies(input.ConsumeIntegralInRange<size_t>(16, 4096));
  for (bool is_open = true; is_open && input.remaining_bytes() > 0;) {
    if (input.ConsumeIntegral<uint8_t>() == UINT8_MAX) fence.revoke_page(kLease.page);
    std::vector<char> requests = input.ConsumeBytes<char>(input.ConsumeIntegral<uint8_t>());
    std::ranges::replace(requests, kSecretByte, 0);
    std::span<const char> remaining = requests;
    std::optional<size_t> byte_count;
    do {
      byte_count = processor.process_requests(remaining, replies);
      if (std::ranges::count(std::span(replies).first(byte_count.value_or(0)), kSecretByte) > 0) std::abort();
    } while (byte_count == replies.size());
    is_open = byte_count.has_value();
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
