// The packet layout, opcodes and status codes of the binary protocol.
#pragma once

#include <array>
#include <boost/endian/arithmetic.hpp>
#include <cstdint>
#include <string_view>

#include "cache/command/operation.h"

namespace memtide {

inline constexpr uint8_t kBinaryResponseMagic = 0x81;

// Extras, the key and the value follow, in that order.
struct BinaryHeader {
  uint8_t magic;
  uint8_t opcode;
  boost::endian::big_uint16_at key_bytes;
  uint8_t extras_bytes;
  uint8_t data_type;
  boost::endian::big_uint16_at status;
  boost::endian::big_uint32_at body_bytes;
  uint32_t opaque;
  boost::endian::big_uint64_at cas;
};
static_assert(sizeof(BinaryHeader) == 24);

struct BinaryStatus {
  uint16_t code;
  std::string_view message;
};

inline constexpr BinaryStatus kBinaryOk{0x00, ""};
inline constexpr BinaryStatus kBinaryNotFound{0x01, "Not found"};
inline constexpr BinaryStatus kBinaryExists{0x02, "Data exists for key."};
inline constexpr BinaryStatus kBinaryTooLarge{0x03, "Too large."};
inline constexpr BinaryStatus kBinaryInvalidArguments{0x04, "Invalid arguments"};
inline constexpr BinaryStatus kBinaryNotStored{0x05, "Not stored."};
inline constexpr BinaryStatus kBinaryNotANumber{0x06, "Non-numeric server-side value for incr or decr"};
inline constexpr BinaryStatus kBinaryAuthenticationFailure{0x20, "Auth failure."};
inline constexpr BinaryStatus kBinaryUnknownCommand{0x81, "Unknown command"};
inline constexpr BinaryStatus kBinaryOutOfMemory{0x82, "Out of memory"};

enum class BinaryCommand : uint8_t {
  kUnknown,
  kGet,
  kGetAndTouch,
  kTouch,
  kStore,
  kConcatenate,
  kArithmetic,
  kDelete,
  kFlush,
  kNoop,
  kVersion,
  kQuit,
  kStatistics,
  kSaslListMechanisms,
  kSaslAuthenticate,
};

struct BinaryOpcodeTraits {
  BinaryCommand command = BinaryCommand::kUnknown;
  Opcode opcode = Opcode::kNone;
  bool is_quiet = false;
  bool returns_key = false;
};

// Indexed by the opcode on the wire.
inline constexpr std::array<BinaryOpcodeTraits, 256> kBinaryOpcodes = [] {
  std::array<BinaryOpcodeTraits, 256> table{};
  const auto add_pair = [&table](uint8_t code, uint8_t quiet_code, BinaryOpcodeTraits traits) {
    table[code] = traits;
    traits.is_quiet = true;
    table[quiet_code] = traits;
  };
  add_pair(0x00, 0x09, {BinaryCommand::kGet, Opcode::kGet});
  add_pair(0x0c, 0x0d, {.command = BinaryCommand::kGet, .opcode = Opcode::kGet, .returns_key = true});
  add_pair(0x1d, 0x1e, {BinaryCommand::kGetAndTouch, Opcode::kTouch});
  add_pair(0x23, 0x24,
           {.command = BinaryCommand::kGetAndTouch, .opcode = Opcode::kTouch, .returns_key = true});
  add_pair(0x01, 0x11, {BinaryCommand::kStore, Opcode::kSet});
  add_pair(0x02, 0x12, {BinaryCommand::kStore, Opcode::kAdd});
  add_pair(0x03, 0x13, {BinaryCommand::kStore, Opcode::kReplace});
  add_pair(0x0e, 0x19, {BinaryCommand::kConcatenate, Opcode::kAppend});
  add_pair(0x0f, 0x1a, {BinaryCommand::kConcatenate, Opcode::kPrepend});
  add_pair(0x05, 0x15, {BinaryCommand::kArithmetic, Opcode::kIncrement});
  add_pair(0x06, 0x16, {BinaryCommand::kArithmetic, Opcode::kDecrement});
  add_pair(0x04, 0x14, {BinaryCommand::kDelete, Opcode::kDelete});
  add_pair(0x08, 0x18, {BinaryCommand::kFlush});
  add_pair(0x07, 0x17, {BinaryCommand::kQuit});
  table[0x1c] = {BinaryCommand::kTouch, Opcode::kTouch};
  table[0x0a] = {BinaryCommand::kNoop};
  table[0x0b] = {BinaryCommand::kVersion};
  table[0x10] = {BinaryCommand::kStatistics};
  table[0x20] = {BinaryCommand::kSaslListMechanisms};
  table[0x21] = {BinaryCommand::kSaslAuthenticate};
  table[0x22] = {BinaryCommand::kSaslAuthenticate};
  return table;
}();

}  // namespace memtide
