#include "transport/page/batch_codec.h"

#include <boost/endian/conversion.hpp>
#include <utility>

namespace memtide {
namespace {

AesGcm::Nonce make_nonce(uint64_t batch_number) {
  AesGcm::Nonce nonce{};
  boost::endian::store_little_u64(nonce.data(), batch_number);
  return nonce;
}

}  // namespace

void BatchHeaderEncoder::write_header(std::string_view entries, char* output) {
  const Wire16 entry_bytes = static_cast<uint16_t>(entries.size());
  std::memcpy(output, &entry_bytes, sizeof(entry_bytes));
  cipher_->encrypt_message(0, make_nonce(batch_count_++), entries, output + sizeof(entry_bytes));
}

void BatchHeaderEncoder::append_header(std::string_view entries, std::string& output) {
  const size_t offset = output.size();
  output.resize(offset + get_batch_header_bytes(entries.size()));
  write_header(entries, &output[offset]);
}

Result<std::string_view> BatchHeaderDecoder::take_header(std::span<const char>& input) {
  if (std::exchange(is_complete_, false)) header_.clear();
  if (!fill_header(input, sizeof(Wire16))) return std::string_view();
  // The tag covers this size too.
  const size_t entry_bytes = load_frame<Wire16>(header_);
  if (entry_bytes == 0 || entry_bytes > kMaxBatchEntryBytes)
    return make_error("a batch announces {} bytes of entries: expected 1 to {}", entry_bytes,
                      kMaxBatchEntryBytes);
  if (!fill_header(input, get_batch_header_bytes(entry_bytes))) return std::string_view();
  is_complete_ = true;
  char* const entries = &header_[sizeof(Wire16)];
  const bool is_authentic = cipher_->decrypt_message(
      0, make_nonce(batch_count_++), {entries, entry_bytes}, [] { return size_t{0}; }, entries);
  if (!is_authentic) return make_error("the header of batch {} fails authentication", batch_count_);
  return std::string_view(entries, entry_bytes);
}

bool BatchHeaderDecoder::fill_header(std::span<const char>& input, size_t byte_count) {
  const size_t taken_bytes = std::min(byte_count - std::min(byte_count, header_.size()), input.size());
  if (taken_bytes > 0) header_.append(input.data(), taken_bytes);
  input = input.subspan(taken_bytes);
  return header_.size() >= byte_count;
}

}  // namespace memtide
