#include "tests/frontend/protocol/command_generator.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <array>
#include <utility>

#include "tools/history/binary_packet.h"

namespace memtide {
namespace {

constexpr size_t kKeyCount = 40;
// Counters stay near it and so keep their length: memcached pads one that gets shorter.
constexpr uint64_t kInitialNumber = 500'000;
constexpr uint64_t kUnusedCas = uint64_t{1} << 62;
constexpr uint32_t kPastUnixTime = 2'592'001;

std::string make_key(size_t index) {
  return index == 1 ? std::string(250, 'k') : fmt::format("key:{}", index);
}

}  // namespace

std::vector<std::string> CommandGenerator::list_keys() {
  std::vector<std::string> keys(kKeyCount);
  for (size_t index = 0; index < kKeyCount; ++index) keys[index] = make_key(index);
  return keys;
}

std::string CommandGenerator::generate_commands(Dialect dialect, size_t command_count,
                                                std::map<std::string, uint64_t> tokens) {
  tokens_ = std::move(tokens);
  std::string commands;
  for (size_t index = 0; index < command_count; ++index) {
    commands += dialect == Dialect::kText   ? generate_text_command()
                : dialect == Dialect::kMeta ? generate_meta_command()
                                            : generate_binary_command();
  }
  return commands;
}

std::string CommandGenerator::choose_flags(std::initializer_list<std::string> flags) {
  std::string chosen;
  for (const std::string& flag : flags) chosen += draw_index(3) == 0 ? " " + flag : "";
  return chosen;
}

std::string CommandGenerator::draw_key() { return make_key(draw_index(kKeyCount)); }

std::string CommandGenerator::draw_value(bool may_be_numeric) {
  if (may_be_numeric && draw_index(2) == 0) return std::to_string(kInitialNumber + draw_index(1000));
  constexpr std::string_view kAlphabet("abxyz\r\n\0\x80\xff", 10);
  std::string value(std::array<size_t, 4>{0, 1, 20, 400}.at(draw_index(4)), 'v');
  for (size_t index = 1; index < value.size(); ++index)
    value[index] = kAlphabet[draw_index(kAlphabet.size())];
  return value;
}

uint32_t CommandGenerator::draw_expiry() {
  return draw_index(20) == 0 ? kPastUnixTime : draw_index(4) * kExpiryStep;
}

uint64_t CommandGenerator::draw_cas(const std::string& key) {
  return draw_index(4) != 0 && tokens_.contains(key) ? tokens_[key] : kUnusedCas;
}

std::string CommandGenerator::generate_text_command() {
  const std::string key = draw_key();
  const std::string noreply = draw_index(5) == 0 ? " noreply" : "";
  const std::string expiry = draw_index(30) == 0 ? "-1" : std::to_string(draw_expiry());
  const size_t kind = draw_index(100);
  if (kind < 40) {
    const std::string name = choose_text({"set", "set", "add", "replace", "append", "prepend", "cas", "cas"});
    const std::string value = draw_value(!name.ends_with("pend"));
    const std::string cas = name == "cas" ? fmt::format(" {}", draw_cas(key)) : "";
    return fmt::format("{} {} {} {} {}{}{}\r\n{}\r\n", name, key, choose_text({"0", "1", "4294967295"}),
                       expiry, value.size(), cas, noreply, value);
  }
  if (kind < 65) {
    std::string line = choose_text({"get", "gets", "get", "gets", "gat", "gats"});
    if (line.starts_with("gat")) line += " " + expiry;
    for (size_t count = draw_index(6); count > 0; --count) line += " " + draw_key();
    return fmt::format("{} {}\r\n", line, key);
  }
  if (kind < 80) {
    const std::string name = choose_text({"incr", "decr"});
    return fmt::format("{} {} {}{}\r\n", name, key, choose_text({"0", "1", "+7", "99", "x", "-1"}), noreply);
  }
  if (kind < 86) return fmt::format("touch {} {}{}\r\n", key, expiry, noreply);
  if (kind < 92) return fmt::format("delete {}{}{}\r\n", key, choose_text({"", "", " 0", " 5"}), noreply);
  if (draw_index(60) == 0) return fmt::format("flush_all{}{}\r\n", choose_text({"", " 0"}), noreply);
  return choose_text({"",
                      "x",
                      "bogus",
                      "GET key:0",
                      "get",
                      "get ",
                      "gat",
                      "gat 10",
                      "gat x key:0",
                      "set key:0 0 4294967295 1\r\nv",
                      "set key:0 0 0 1 other\r\nv",
                      "delete",
                      "delete key:0 0 0",
                      "delete a b c d",
                      "delete noreply",
                      "incr key:0",
                      "incr key:0 noreply",
                      "touch key:0",
                      "touch key:0 x",
                      "flush_all x",
                      "flush_all 0 0 0",
                      "verbosity",
                      "verbosity 0",
                      "verbosity x",
                      "verbosity noreply",
                      "stats bogus"}) +
         "\r\n";
}

std::string CommandGenerator::generate_meta_command() {
  const size_t key_index = draw_index(kKeyCount);
  // memcached's ma keeps or drops the marks X and Z depending on whether it can update the item in place.
  const bool is_counter = key_index < kKeyCount / 2;
  const std::string plain_key = make_key(key_index);
  const bool is_base64 = key_index % 2 == 0;
  const std::string key = is_base64 ? absl::Base64Escape(plain_key) : plain_key;
  // A key is always or never base64, and then not returned, because memcached remembers how it was stored.
  const std::string common = (is_base64 ? " b" : choose_flags({"k"})) + choose_flags({"q"});
  const std::string opaque = fmt::format("O{}", draw_index(1000));
  const std::string ttl = fmt::format("T{}", draw_index(4) * kExpiryStep);
  const std::string vivify = fmt::format("N{}", (1 + draw_index(3)) * kExpiryStep);
  const std::string cas = fmt::format("C{}", draw_cas(plain_key));
  const size_t kind = draw_index(100);
  if (kind < 35) {
    const std::string mode = choose_text({"", "", "", " MS", " ME", " MR", " MA", " MP"});
    const std::string value = draw_value(mode != " MA" && mode != " MP");
    return fmt::format("ms {} {}{}{}{}\r\n{}\r\n", key, value.size(), common, mode,
                       choose_flags({ttl, cas, "F4294967295", "c", opaque}), value);
  }
  if (kind < 70) {
    // T, N, R and t depend on their order.
    const std::string creation = is_counter ? "" : vivify;
    const std::string recache = is_counter ? "" : "R15000";
    const std::array updates{choose_flags({"t", ttl, recache}), choose_flags({recache, ttl, creation, "t"}),
                             choose_flags({creation, ttl, "t"}), choose_flags({"t", creation})};
    return fmt::format("mg {}{}{}{}\r\n", key, common, updates.at(draw_index(updates.size())),
                       choose_flags({"s", "v", opaque, "c", "f", "u"}));
  }
  if (kind < (is_counter ? 74 : 94)) {
    return fmt::format("md {}{}{}\r\n", key, common, choose_flags({cas, opaque, is_counter ? "" : "I", ttl}));
  }
  if (kind < 94) {
    const std::string mode = choose_text({"", " MI", " M+", " MD", " M-"});
    // No T: memcached loses it if an unsent reply refers to the item. No N with q: 1.6.18 then ignores q.
    return fmt::format("ma {}{}{} J{}{}{}\r\n", key, common, mode, kInitialNumber,
                       common.ends_with('q') ? "" : choose_flags({vivify}),
                       choose_flags({cas, "D17", "v", "t", "c", opaque}));
  }
  return choose_text({"mn", "mg", "md", "ma", "me", "mz", "me absent", "mg key:0 v v", "mg key:0 !",
                      "mg key:0 Tx", "mg = b", "ms key:0 1 !\r\nv", "ms key:0 1 MX\r\nv",
                      "ms key:0 1 MSS\r\nv", "ms key:0 1 Fx\r\nv", "md key:0 Cx", "ma key:0 Dx",
                      "ma key:0 MX", "mg absent Pproxy Lpath"}) +
         "\r\n";
}

std::string CommandGenerator::generate_binary_command() {
  const auto choose_opcode = [this](std::initializer_list<uint8_t> opcodes) {
    return opcodes.begin()[draw_index(opcodes.size())];
  };
  Packet packet{.key = draw_key(), .opaque = static_cast<uint32_t>(draw_index(1000))};
  const uint64_t cas = draw_index(3) == 0 ? draw_cas(packet.key) : 0;
  const uint32_t expiry = draw_expiry();
  const size_t kind = draw_index(100);
  packet.cas = cas;
  if (kind < 28) {
    packet.opcode = choose_opcode({0x01, 0x01, 0x02, 0x03, 0x11, 0x12, 0x13});
    packet.extras = make_store_extras(static_cast<uint32_t>(random_()), expiry);
    packet.value = draw_value(true);
  } else if (kind < 36) {
    packet.opcode = choose_opcode({0x0e, 0x0f, 0x19, 0x1a});
    packet.value = draw_value(false);
  } else if (kind < 60) {
    packet.opcode = choose_opcode({0x00, 0x09, 0x0c, 0x0d});
  } else if (kind < 70) {
    packet.opcode = choose_opcode({0x1c, 0x1d, 0x1e, 0x23, 0x24});
    packet.extras = encode_big_endian(expiry, 4);
  } else if (kind < 86) {
    packet.opcode = choose_opcode({0x05, 0x06, 0x15, 0x16});
    const uint64_t delta = draw_index(100);
    packet.extras = make_arithmetic_extras(delta, kInitialNumber, draw_index(2) == 0 ? 0xffffffff : expiry);
  } else if (kind < 94) {
    packet.opcode = choose_opcode({0x04, 0x14});
  } else if (kind < 97) {
    packet = {.opcode = choose_opcode({0x1b, 0x30, 0xff})};
  } else {
    packet = {.opcode = draw_index(30) == 0 ? choose_opcode({0x08, 0x18}) : uint8_t{0x0a}};
  }
  return packet.encode_request();
}

}  // namespace memtide
