#include "serialization/state_codec.h"

#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <climits>
#include <cstring>

namespace memtide {

std::string StateWriter::take_bytes() {
  bytes_.resize(std::exchange(size_, 0));
  return std::exchange(bytes_, {});
}

void StateWriter::write_double(uint32_t number, double value) {
  append_varints(make_tag(number, WireType::kFixed64));
  google::protobuf::io::CodedOutputStream::WriteLittleEndian64ToArray(std::bit_cast<uint64_t>(value),
                                                                      reserve_bytes(sizeof(value)));
  size_ += sizeof(value);
}

void StateWriter::write_bytes(uint32_t number, std::string_view bytes) {
  append_varints(make_tag(number, WireType::kBytes), bytes.size());
  size_ += bytes.copy(reinterpret_cast<char*>(reserve_bytes(bytes.size())), bytes.size());
}

// The capacity doubles, but the size does not, so that no unused page is touched.
void StateWriter::grow_buffer(size_t byte_count) {
  constexpr size_t kMinGrowthBytes = 4096;
  bytes_.resize(size_ + std::max(byte_count, kMinGrowthBytes));
}

StateReader::StateReader(std::string_view bytes)
    : bytes_(bytes),
      input_(reinterpret_cast<const uint8_t*>(bytes.data()), std::min<int64_t>(std::ssize(bytes), INT_MAX)) {
  read_tag();
}

void StateReader::finish_input() {
  while (tag_ != 0) skip_field();
  check_input(std::cmp_equal(input_.CurrentPosition(), bytes_.size()), "a malformed tag");
}

void StateReader::throw_error(const char* problem) const {
  throw StateError(
      fmt::format("the state has {} at byte {} of {}", problem, input_.CurrentPosition(), bytes_.size()));
}

double StateReader::read_double() {
  check_type(WireType::kFixed64);
  uint64_t bits = 0;
  check_input(input_.ReadLittleEndian64(&bits), "a truncated number");
  read_tag();
  return std::bit_cast<double>(bits);
}

std::string_view StateReader::read_bytes() {
  check_type(WireType::kBytes);
  int byte_count = 0;
  check_input(input_.ReadVarintSizeAsInt(&byte_count) && input_.Skip(byte_count), "a truncated string");
  const std::string_view bytes = bytes_.substr(input_.CurrentPosition() - byte_count, byte_count);
  read_tag();
  return bytes;
}

void StateReader::skip_field() {
  check_input(google::protobuf::internal::WireFormatLite::SkipField(&input_, tag_),
              "a malformed or missing field");
  read_tag();
}

}  // namespace memtide
