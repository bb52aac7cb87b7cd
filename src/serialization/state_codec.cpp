#include "serialization/state_codec.h"

#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <climits>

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

void StateReader::finish_input() {
  while (tag_ != kEndTag) skip_field();
  check_input(position_ == bytes_.size(), "a malformed tag");
}

std::chrono::nanoseconds StateReader::shift_time(std::chrono::nanoseconds time) const {
  using Time = std::chrono::nanoseconds;
  Time::rep shifted = 0;
  if (time == Time::zero() || time == Time::min() || time == Time::max()) return time;
  check_input(!__builtin_add_overflow(time.count(), time_shift_.count(), &shifted), "a time out of range");
  return Time(shifted);
}

void StateReader::throw_error(const char* problem) const {
  throw StateError(fmt::format("the state has {} at byte {} of {}", problem, position_, bytes_.size()));
}

std::string_view StateReader::take_bytes(uint64_t byte_count) {
  check_input(byte_count <= bytes_.size() - position_, "a truncated field");
  const std::string_view bytes = bytes_.substr(position_, byte_count);
  position_ += byte_count;
  read_tag();
  return bytes;
}

double StateReader::read_double() {
  check_type(WireType::kFixed64);
  uint64_t bits = 0;
  google::protobuf::io::CodedInputStream::ReadLittleEndian64FromArray(
      reinterpret_cast<const uint8_t*>(take_bytes(sizeof(bits)).begin()), &bits);
  return std::bit_cast<double>(bits);
}

std::string_view StateReader::read_bytes() {
  check_type(WireType::kBytes);
  return take_bytes(take_varint());
}

void StateReader::skip_field() {
  google::protobuf::io::CodedInputStream input(
      reinterpret_cast<const uint8_t*>(bytes_.data()) + position_,
      static_cast<int>(std::min<size_t>(bytes_.size() - position_, INT_MAX)));
  check_input(tag_ <= UINT32_MAX &&
                  google::protobuf::internal::WireFormatLite::SkipField(&input, static_cast<uint32_t>(tag_)),
              "a malformed or missing field");
  take_bytes(input.CurrentPosition());
}

}  // namespace memtide
