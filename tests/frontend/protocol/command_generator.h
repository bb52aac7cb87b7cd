// Random commands for the differential test. Two generators with one seed produce the same commands,
// except for the CAS tokens that each is given. They avoid the differences that docs/protocol.md lists.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <map>
#include <random>
#include <string>
#include <vector>

namespace memtide {

enum class Dialect : uint8_t { kText, kMeta, kBinary };

class CommandGenerator {
 public:
  // Every relative expiry is a multiple of this.
  static constexpr int kExpiryStep = 10'000;

  explicit CommandGenerator(uint64_t seed) : random_(seed) {}

  static std::vector<std::string> list_keys();
  // `tokens` has the server's current CAS token of each stored key.
  std::string generate_commands(Dialect dialect, size_t command_count,
                                std::map<std::string, uint64_t> tokens);

 private:
  size_t draw_index(size_t count) { return random_() % count; }
  std::string choose_text(std::initializer_list<const char*> choices) {
    return choices.begin()[draw_index(choices.size())];
  }
  // Each of `flags` with a probability of one third, in order.
  std::string choose_flags(std::initializer_list<std::string> flags);
  std::string draw_key();
  std::string draw_value(bool may_be_numeric);
  uint32_t draw_expiry();
  uint64_t draw_cas(const std::string& key);

  std::string generate_text_command();
  std::string generate_meta_command();
  std::string generate_binary_command();

  std::mt19937_64 random_;
  std::map<std::string, uint64_t> tokens_;
};

}  // namespace memtide
