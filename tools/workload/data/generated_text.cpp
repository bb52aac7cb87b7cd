#include "tools/workload/data/generated_text.h"

#include <fmt/format.h>

#include <string>
#include <vector>

#include "tools/workload/random.h"

namespace memtide::bench {
namespace {

constexpr uint32_t kWordCount = 5000;

std::vector<std::string> generate_words(RandomEngine& engine) {
  constexpr std::string_view kConsonants = "bcdfghklmnprstvw";
  constexpr std::string_view kVowels = "aeiou";
  std::vector<std::string> words(kWordCount);
  for (std::string& word : words) {
    for (uint64_t syllable_count = 1 + (engine() % 4); syllable_count > 0; --syllable_count) {
      word += kConsonants[engine() % kConsonants.size()];
      word += kVowels[engine() % kVowels.size()];
    }
  }
  return words;
}

std::string generate_text() {
  RandomEngine engine(kWordCount);
  const std::vector<std::string> words = generate_words(engine);
  const ZipfSampler sampler(kWordCount, 1);
  std::string text;
  const auto append_number = [&](std::string_view key, uint64_t limit) {
    fmt::format_to(std::back_inserter(text), R"("{}":{},)", key, engine() % limit);
  };
  const auto append_words = [&](std::string_view key, uint64_t max_word_count) {
    fmt::format_to(std::back_inserter(text), R"("{}":"{})", key, words[sampler.sample_rank(engine)]);
    for (uint64_t count = engine() % max_word_count; count > 0; --count) {
      text.append(" ").append(words[sampler.sample_rank(engine)]);
    }
    text += R"(",)";
  };
  while (text.size() < kGeneratedTextBytes) {
    fmt::format_to(std::back_inserter(text), R"({{"sku":"{:012x}",)", engine() >> 16);
    append_words("title", 6);
    append_words("brand", 1);
    append_words("category", 2);
    append_number("price_cents", 50'000);
    append_number("stock_count", 300);
    append_number("review_count", 2000);
    append_words("description", 24);
    text += R"("currency":"EUR","is_available":true})";
    text += '\n';
  }
  text.resize(kGeneratedTextBytes);
  return text;
}

}  // namespace

std::string_view get_generated_text() {
  static const std::string kText = generate_text();
  return kText;
}

}  // namespace memtide::bench
