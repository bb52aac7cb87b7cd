#include "frontend/request_scanner.h"

#include "base/arithmetic.h"

namespace memtide {

void RequestScanner::scan_input(std::string_view input, size_t new_bytes, RequestBatch& batch) {
  input.remove_prefix(subtract_saturating(input.size(), undecoded_bytes_ + new_bytes));
  do {
    batch.clear();
    input.remove_prefix(decode_requests(decoder_, input, batch, RequestBatch::kCapacity));
  } while (batch.size() == RequestBatch::kCapacity);
  batch.clear();
  undecoded_bytes_ = input.size();
}

}  // namespace memtide
