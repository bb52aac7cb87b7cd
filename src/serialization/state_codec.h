// Maps the members of C++ objects to Protobuf's wire format, for the state that one program hands to another.
//
// A class lists its members once, for both directions:
//
//   void visit_state(auto& visit) { visit(first_, second_); }
//
// The position in that list is the field number, so the list is append-only: `visit.kRemovedField` takes the
// position of a deleted member. A reader skips unknown fields, and leaves the members of absent ones
// unchanged. If the class has finish_restore(), the reader calls it afterwards, to rebuild derived members.
// It may throw StateError. Enumerators keep their values. A lambda that takes `visit` is a nested list.
//
// Numbers, enumerations and times are varints or doubles. Strings and Protobuf messages are bytes. Everything
// else is a group, whose elements are field 1, and the values of a map field 2. A long container starts with
// its size, in field 3.
#pragma once

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <chrono>
#include <cstdint>
#include <limits>
#include <memory>
#include <optional>
#include <sstream>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>

#include "base/result.h"
#include "serialization/state_error.h"

namespace memtide {

namespace state_codec {

enum class WireType : uint8_t { kVarint, kFixed64, kBytes, kStartGroup, kEndGroup };

constexpr uint32_t make_tag(uint32_t number, WireType type) {
  return (number << 3) | static_cast<uint32_t>(type);
}

inline constexpr uint32_t kSizeField = 3;

struct RemovedField {};

template <typename Getter>
struct IndexedElements {
  size_t count;
  Getter get_element;
};

template <typename Container, typename Factory>
struct ConstructedContainer {
  Container& container;
  Factory make_element;
};

template <typename T, template <typename...> typename Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> typename Template, typename... Args>
inline constexpr bool kIsInstance<Template<Args...>, Template> = true;

template <typename T>
concept Text = std::same_as<T, std::string> || std::same_as<T, std::string_view>;
template <typename T>
concept Message = requires(const T& value) { value.SerializeAsString(); };
template <typename T>
concept Engine = requires(T& value) { value.discard(1); };
template <typename T>
concept Nullable =
    kIsInstance<T, std::optional> || kIsInstance<T, std::shared_ptr> || kIsInstance<T, std::unique_ptr>;
template <typename T>
concept Tuple = kIsInstance<T, std::pair> || kIsInstance<T, std::tuple>;
template <typename T>
concept Map = requires { typename T::mapped_type; };
template <typename T>
concept Reservable = requires(T& value) { value.reserve(1); };

// What visit_state can use besides the call operator.
struct Visitor {
  static constexpr RemovedField kRemovedField{};

  // For a map whose values have no default constructor. The reader fills the result of `make_element()`.
  template <Map Container, typename Factory>
  static ConstructedContainer<Container, Factory> construct_values(Container& map, Factory make_element) {
    return {map, std::move(make_element)};
  }
  // For a table whose elements cannot move. The reader fills all `count` of them.
  template <typename Getter>
  static IndexedElements<Getter> index_elements(size_t count, Getter get_element) {
    return {count, std::move(get_element)};
  }
};

}  // namespace state_codec

class StateWriter : public state_codec::Visitor {
 public:
  template <typename... Fields>
  void operator()(const Fields&... fields) {
    uint32_t number = 0;
    (write_field(++number, fields), ...);
  }

  // For steps that need a local variable of visit_state.
  static void run_if_writing(const auto& step) { step(); }
  static void run_if_reading(const auto& /*step*/) {}

  std::string take_bytes();

 private:
  using WireType = state_codec::WireType;

  static constexpr size_t kMinAnnouncedSize = 16;

  template <typename T>
  void write_field(uint32_t number, const T& value) {
    using namespace state_codec;
    if constexpr (std::same_as<T, RemovedField>) {
      return;
    } else if constexpr (std::is_floating_point_v<T>) {
      write_double(number, value);
    } else if constexpr (std::is_signed_v<T>) {  // ZigZag encoding.
      write_varint(number, (static_cast<uint64_t>(value) << 1) ^ (value < 0 ? UINT64_MAX : 0));
    } else if constexpr (std::is_unsigned_v<T>) {
      write_varint(number, value);
    } else if constexpr (std::is_enum_v<T>) {
      write_field(number, static_cast<std::underlying_type_t<T>>(value));
    } else if constexpr (kIsInstance<T, std::atomic>) {
      write_field(number, value.load(std::memory_order_relaxed));
    } else if constexpr (kIsInstance<T, std::chrono::time_point>) {
      write_field(number, value.time_since_epoch());
    } else if constexpr (kIsInstance<T, std::chrono::duration>) {
      write_field(number, value.count());
    } else if constexpr (kIsInstance<T, ConstructedContainer>) {
      write_field(number, value.container);
    } else if constexpr (Text<T>) {
      write_bytes(number, value);
    } else if constexpr (Message<T>) {
      write_bytes(number, value.SerializeAsString());
    } else if constexpr (Engine<T>) {
      write_bytes(number, (std::ostringstream() << value).view());
    } else {
      append_varints(make_tag(number, WireType::kStartGroup));
      write_group(value);
      append_varints(make_tag(number, WireType::kEndGroup));
    }
  }

  template <typename T>
  void write_group(const T& value) {
    if constexpr (state_codec::Reservable<T>) {
      if (value.size() >= kMinAnnouncedSize) write_varint(state_codec::kSizeField, value.size());
    }
    if constexpr (state_codec::kIsInstance<T, state_codec::IndexedElements>) {
      for (size_t index = 0; index < value.count; ++index) (*this)(value.get_element(index));
    } else if constexpr (std::invocable<const T&, StateWriter&>) {
      value(*this);
    } else if constexpr (state_codec::Nullable<T>) {
      if (value) (*this)(*value);
    } else if constexpr (state_codec::Tuple<T>) {
      std::apply(*this, value);
    } else if constexpr (state_codec::Map<T>) {
      for (const auto& [key, element] : value) (*this)(key, element);
    } else if constexpr (requires { value.begin(); }) {
      for (const auto& element : value) (*this)(element);
    } else {
      const_cast<T&>(value).visit_state(*this);  // The writer only reads the members.
    }
  }

  template <typename... Values>
  [[gnu::always_inline]] void append_varints(Values... values) {
    constexpr size_t kMaxVarintBytes = 10;
    uint8_t* const start = reserve_bytes(sizeof...(values) * kMaxVarintBytes);
    uint8_t* end = start;
    ((end = google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(values, end)), ...);
    size_ += end - start;
  }
  [[gnu::always_inline]] void write_varint(uint32_t number, uint64_t value) {
    append_varints(make_tag(number, WireType::kVarint), value);
  }
  void write_double(uint32_t number, double value);
  void write_bytes(uint32_t number, std::string_view bytes);
  uint8_t* reserve_bytes(size_t byte_count) {
    if (bytes_.size() - size_ < byte_count) grow_buffer(byte_count);
    return reinterpret_cast<uint8_t*>(bytes_.data()) + size_;
  }
  void grow_buffer(size_t byte_count);

  std::string bytes_;
  size_t size_ = 0;  // The rest of `bytes_` is unused.
};

// Throws StateError. A std::string_view that it reads points into its input.
class StateReader : public state_codec::Visitor {
 public:
  // For another machine's state, `time_shift` is this machine's steady clock less the writer's. It is added
  // to each time point but the zero, the minimum and the maximum, which stand for no time.
  explicit StateReader(std::string_view bytes, std::chrono::nanoseconds time_shift = {})
      : bytes_(bytes), time_shift_(time_shift) {
    read_tag();
  }

  template <typename... Fields>
  void operator()(Fields&&... fields) {
    uint32_t number = 0;
    ((seek_field(++number) ? read_field(fields) : void()), ...);
  }

  static void run_if_writing(const auto& /*step*/) {}
  static void run_if_reading(const auto& step) { step(); }

  // Skips the remaining fields, and checks that the input ends after them.
  void finish_input();

 private:
  using WireType = state_codec::WireType;

  static constexpr uint64_t kEndTag = UINT64_MAX;

  template <typename T>
  void read_field(T& value) {
    using namespace state_codec;
    if constexpr (std::same_as<T, const RemovedField>) {
      skip_field();
    } else if constexpr (std::is_floating_point_v<T>) {
      value = static_cast<T>(read_double());
    } else if constexpr (std::is_signed_v<T>) {
      const uint64_t bits = read_varint(std::numeric_limits<std::make_unsigned_t<T>>::max());
      value = static_cast<T>((bits >> 1) ^ -(bits & 1));
    } else if constexpr (std::is_unsigned_v<T>) {
      value = static_cast<T>(read_varint(std::numeric_limits<T>::max()));
    } else if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(read_value<std::underlying_type_t<T>>());
    } else if constexpr (kIsInstance<T, std::atomic>) {
      value.store(read_value<typename T::value_type>(), std::memory_order_relaxed);
    } else if constexpr (kIsInstance<T, std::chrono::time_point>) {
      value = T(shift_time(read_value<typename T::duration>()));
    } else if constexpr (kIsInstance<T, std::chrono::duration>) {
      value = T(read_value<typename T::rep>());
    } else if constexpr (Text<T>) {
      value = read_bytes();
    } else if constexpr (Message<T>) {
      check_input(value.ParseFromString(read_value<std::string>()), "a malformed message");
    } else if constexpr (Engine<T>) {
      check_input(!(std::istringstream(read_value<std::string>()) >> value).fail(), "a malformed engine");
    } else {
      const auto number = static_cast<uint32_t>(tag_ >> 3);
      check_type(WireType::kStartGroup);
      read_tag();
      read_group(value);
      finish_group(number);
    }
  }

  template <typename T>
  T read_value() {
    T value{};
    read_field(value);
    return value;
  }

  template <typename T>
  void read_group(T& value) {
    using namespace state_codec;
    if constexpr (kIsInstance<T, std::optional>) {
      value.reset();
      if (seek_field(1)) value = read_value<typename T::value_type>();
    } else if constexpr (Nullable<T>) {
      auto element =
          seek_field(1) ? std::make_unique<std::remove_const_t<typename T::element_type>>() : nullptr;
      if (element) read_field(*element);
      value = std::move(element);
    } else if constexpr (Tuple<T>) {
      std::apply(*this, value);
    } else if constexpr (std::invocable<T&, StateReader&>) {
      value(*this);
    } else if constexpr (kIsInstance<T, IndexedElements>) {
      for (size_t index = 0; index < value.count; ++index) {
        check_input(seek_field(1), "too few elements");
        read_field(value.get_element(index));
      }
    } else if constexpr (kIsInstance<T, ConstructedContainer>) {
      read_map(value.container, value.make_element);
    } else if constexpr (Map<T>) {
      read_map(value, [] { return typename T::mapped_type{}; });
    } else if constexpr (requires { value.begin(); }) {
      read_elements(value);
    } else {
      value.visit_state(*this);
      if constexpr (requires { value.finish_restore(); }) value.finish_restore();
    }
  }

  template <typename T>
  void read_map(T& map, const auto& make_element) {
    map.clear();
    read_size(map);
    while (seek_field(1)) {
      const size_t size = map.size();
      const auto entry = map.try_emplace(map.end(), read_value<typename T::key_type>(), make_element());
      check_input(map.size() > size && seek_field(2), "a repeated key, or a key without a value");
      read_field(entry->second);
    }
  }

  // Elements beyond the size of an array are skipped.
  template <typename T>
  void read_elements(T& container) {
    if constexpr (requires { container.clear(); }) {
      container.clear();
      read_size(container);
      while (seek_field(1)) container.insert(container.end(), read_value<typename T::value_type>());
    } else {
      read_size(container);
      for (auto& element : container) (*this)(element);
    }
  }

  template <typename T>
  void read_size(T& container) {
    if (!seek_field(state_codec::kSizeField)) return;
    [[maybe_unused]] const size_t size = read_varint(bytes_.size() - position_);
    if constexpr (state_codec::Reservable<T>) container.reserve(size);
  }

  bool seek_field(uint32_t number) const {
    return tag_ >> 3 == number && static_cast<WireType>(tag_ % 8) != WireType::kEndGroup;
  }
  [[gnu::always_inline]] void read_tag() { tag_ = position_ == bytes_.size() ? kEndTag : take_varint(); }
  // CodedInputStream makes a call for each number of more than one byte, which takes twice the time.
  [[gnu::always_inline]] uint64_t take_varint() {
    uint64_t value = 0;
    for (size_t position = position_, shift = 0; position < bytes_.size() && shift < 64; shift += 7) {
      const auto byte = static_cast<uint8_t>(bytes_[position++]);
      value |= uint64_t{byte & 0x7FU} << shift;
      if (byte >= 0x80) continue;
      position_ = position;
      return value;
    }
    throw_error("a truncated number");
  }
  std::string_view take_bytes(uint64_t byte_count);
  void check_input(bool condition, const char* problem) const {
    if (!condition) [[unlikely]] {
      throw_error(problem);
    }
  }
  [[noreturn]] void throw_error(const char* problem) const;
  void check_type(WireType type) const {
    check_input(static_cast<WireType>(tag_ % 8) == type, "a field of another type");
  }
  [[gnu::always_inline]] uint64_t read_varint(uint64_t max_value) {
    check_type(WireType::kVarint);
    const uint64_t value = take_varint();
    check_input(value <= max_value, "a too large number");
    read_tag();
    return value;
  }
  std::chrono::nanoseconds shift_time(std::chrono::nanoseconds time) const;
  double read_double();
  std::string_view read_bytes();
  void skip_field();
  void finish_group(uint32_t number) {
    while (tag_ != make_tag(number, WireType::kEndGroup)) skip_field();
    read_tag();
  }

  const std::string_view bytes_;
  const std::chrono::nanoseconds time_shift_;
  size_t position_ = 0;
  uint64_t tag_ = kEndTag;  // Of the next field.
};

// `objects` become the fields 1, 2 and so on.
std::string encode_state(const auto&... objects) {
  StateWriter writer;
  writer(objects...);
  return writer.take_bytes();
}

// Throws StateError, after which `objects` may have changed in part.
void read_state(std::string_view bytes, auto&&... objects) {
  StateReader reader(bytes);
  reader(objects...);
  reader.finish_input();
}

// Returns the message of an exception of `function`.
Result<> catch_state_error(const auto& function) {
  try {
    function();
    return {};
  } catch (const std::exception& error) {
    return make_error("{}", error.what());
  }
}

// As read_state, with the error as a result.
Result<> decode_state(std::string_view bytes, auto&&... objects) {
  return catch_state_error([&] { read_state(bytes, objects...); });
}

}  // namespace memtide
