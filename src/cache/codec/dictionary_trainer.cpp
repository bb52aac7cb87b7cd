#include "cache/codec/dictionary_trainer.h"

#include <zdict.h>

#include <algorithm>
#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <queue>
#include <utility>

#include "base/hash.h"
#include "base/random.h"
#include "cache/codec/mapped_allocator.h"
#include "cache/codec/value_frame.h"

namespace memtide {
namespace {

// A gram is a substring of fixed length. Short ones measure what a piece of content adds.
constexpr size_t kShortGramBytes = 8;
constexpr size_t kMaxPieceBytes = 1024;
// Added to a piece's length in its score, since one long match is cheaper to encode than several short ones.
constexpr double kPieceCostBytes = 64;
// Bounds the tables for any input. Real values need a fraction of this.
constexpr size_t kSampleBytesPerTableEntry = 32;
// One gram in this many is an anchor, by its content, so that equal strings have their anchors in common.
constexpr size_t kMinAnchorStride = 4;
constexpr size_t kMaxAnchorStride = 8;
constexpr int kSampleIndexBits = 21;
constexpr size_t kMinContentBytes = 16;
constexpr size_t kEntropySampleBytes = 256 * kKiB;
constexpr size_t kMaxEntropyTableBytes = 2 * kKiB;
constexpr int kMaxScrubRounds = 8;

// Counts the samples, or pieces, that contain a gram.
struct GramCount {
  void add_occurrence(uint32_t text_number) {
    count += std::exchange(last_text, text_number) != text_number ? 1 : 0;
  }

  uint32_t count = 0;
  uint32_t last_text = UINT32_MAX;
};

// By the gram's hash under a random seed, so that no client can make a rare gram collide with a frequent one.
using GramTable = boost::unordered_flat_map<uint64_t, GramCount, boost::hash<uint64_t>, std::equal_to<>,
                                            MappedAllocator<std::pair<const uint64_t, GramCount>>>;

// The rest of a run of frequent grams in one sample.
struct Suffix {
  uint64_t sample_index : kSampleIndexBits;
  uint64_t offset : 16;
  uint64_t byte_count : std::bit_width(kMaxPieceBytes);
  uint64_t gram_hash : 16;  // Of its first gram. Most comparisons then need no sample's bytes.
};

using Pieces = MappedVector<std::string_view>;
using ScoredPiece = std::pair<float, std::string_view>;

class Trainer {
 public:
  Trainer(std::span<const std::string_view> samples, const std::stop_token& stop_token)
      : samples_(samples.first(std::min<size_t>(samples.size(), 1U << kSampleIndexBits))),
        stop_token_(stop_token) {
    for (const std::string_view sample : samples_) sample_bytes_ += sample.size();
  }

  // Short pieces cover only what long ones have left. Otherwise they would displace longer matches.
  std::string build_content(size_t max_bytes) const {
    const Pieces long_pieces = [&] {
      GramTable long_grams = count_frequent_grams<kPrivateStringBytes>();
      return collect_pieces<kPrivateStringBytes>(long_grams, kMaxPieceBytes);
    }();
    GramTable short_grams = count_frequent_grams<kShortGramBytes>();
    const Pieces short_pieces = collect_pieces<kShortGramBytes>(short_grams, kPrivateStringBytes - 1);
    MappedVector<ScoredPiece> selected;
    select_pieces(long_pieces, short_grams, max_bytes, selected);
    select_pieces(short_pieces, short_grams, max_bytes, selected);
    std::ranges::sort(selected, std::greater());
    // The best pieces come last, where offsets are shortest. A null byte separates the pieces.
    std::string content(max_bytes, '\0');
    size_t start = max_bytes;
    for (const auto& [score, piece] : selected) {
      if (piece.size() >= start) continue;
      start -= piece.size() + 1;
      piece.copy(content.data() + start, piece.size());
    }
    return content.substr(start);
  }

  // Adjacent pieces can spell a rare string by chance. Overwrites a byte of each, and returns false if none
  // was found.
  bool scrub_rare_strings(std::string& content, char replacement) const {
    GramTable grams;
    for_each_gram<kPrivateStringBytes>(content, [&](uint64_t hash, size_t) { grams[hash]; });
    for_each_sample_gram<kPrivateStringBytes>([&](uint64_t hash, uint32_t sample_index) {
      if (const auto found = grams.find(hash); found != grams.end())
        found->second.add_occurrence(sample_index);
    });
    bool has_changed = false;
    for_each_gram<kPrivateStringBytes>(content, [&](uint64_t hash, size_t offset) {
      const auto found = grams.find(hash);
      if (found == grams.end() || found->second.count == 0 || found->second.count >= kMinKeyCount) return;
      char& last_byte = content[offset + kPrivateStringBytes - 1];
      last_byte = last_byte != replacement ? replacement : static_cast<char>(~replacement);
      has_changed = true;
    });
    return has_changed;
  }

 private:
  template <size_t GramBytes>
  void for_each_gram(std::string_view text, auto visit_gram) const {
    for (size_t offset = 0; offset + GramBytes <= text.size(); ++offset)
      visit_gram(hash_bytes({text.data() + offset, GramBytes}, seed_), offset);
  }

  template <size_t GramBytes>
  void for_each_sample_gram(auto visit_gram) const {
    for (uint32_t index = 0; index < samples_.size() && !stop_token_.stop_requested(); ++index)
      for_each_gram<GramBytes>(samples_[index], [&](uint64_t hash, size_t) { visit_gram(hash, index); });
  }

  size_t get_max_entry_count() const { return (sample_bytes_ / kSampleBytesPerTableEntry) + kKiB; }

  // Returns grams that occur in kMinKeyCount samples or more. A sketch, which can only overestimate, selects
  // the candidates to count exactly.
  template <size_t GramBytes>
  GramTable count_frequent_grams() const {
    MappedVector<uint8_t> sketch(std::bit_ceil((sample_bytes_ / 4) + 1));
    const auto get_counter = [&](uint64_t hash) -> uint8_t& { return sketch[hash & (sketch.size() - 1)]; };
    for_each_sample_gram<GramBytes>([&](uint64_t hash, uint32_t) {
      uint8_t& counter = get_counter(hash);
      counter += counter < kMinKeyCount ? 1 : 0;
    });
    GramTable candidates;
    for_each_sample_gram<GramBytes>([&](uint64_t hash, uint32_t sample_index) {
      if (get_counter(hash) >= kMinKeyCount &&
          (candidates.size() < get_max_entry_count() || candidates.contains(hash)))
        candidates[hash].add_occurrence(sample_index);
    });
    GramTable frequent;
    for (const auto& [hash, gram] : candidates) {
      if (gram.count >= kMinKeyCount) frequent[hash].count = gram.count;
    }
    return frequent;
  }

  std::string_view get_text(Suffix suffix) const {
    return {samples_[suffix.sample_index].data() + suffix.offset, static_cast<size_t>(suffix.byte_count)};
  }

  // Returns the suffixes of the runs of `frequent` grams that start with a run or at an anchor, sorted and
  // cut to `max_bytes`. A gram starts at most one suffix of each sample.
  template <size_t GramBytes>
  MappedVector<Suffix> collect_suffixes(GramTable& frequent, size_t max_bytes) const {
    const uint64_t anchor_mask =
        std::clamp<size_t>(std::bit_floor(sample_bytes_ / (512 * kKiB)), kMinAnchorStride, kMaxAnchorStride) -
        1;
    const size_t max_count = (sample_bytes_ / sizeof(Suffix)) + (32 * kKiB);
    MappedVector<Suffix> suffixes;
    suffixes.reserve(max_count);
    for (uint32_t index = 0; index < samples_.size() && !stop_token_.stop_requested(); ++index) {
      const std::string_view sample = samples_[index].substr(0, UINT16_MAX);
      size_t first_of_run = suffixes.size();
      size_t run_end = 0;  // 0 outside a run.
      const auto finish_run = [&] {
        for (; first_of_run < suffixes.size(); ++first_of_run)
          suffixes[first_of_run].byte_count = std::min(run_end - suffixes[first_of_run].offset, max_bytes);
        run_end = 0;
      };
      for_each_gram<GramBytes>(sample, [&](uint64_t hash, size_t offset) {
        const auto found = frequent.find(hash);
        if (found == frequent.end()) return finish_run();
        // Without the random seed, so that the anchors of a sample are reproducible.
        const uint64_t gram_hash = hash_bytes({sample.data() + offset, GramBytes}, 0);
        const bool is_start =
            std::exchange(run_end, offset + GramBytes) == 0 || (gram_hash & anchor_mask) == 0;
        if (is_start && suffixes.size() < max_count && std::exchange(found->second.last_text, index) != index)
          suffixes.push_back({.sample_index = index, .offset = offset, .gram_hash = gram_hash >> 48});
      });
      finish_run();
    }
    if (stop_token_.stop_requested()) return {};
    std::ranges::sort(suffixes, [&](Suffix first, Suffix second) {
      return first.gram_hash != second.gram_hash ? first.gram_hash < second.gram_hash
                                                 : get_text(first) < get_text(second);
    });
    return suffixes;
  }

  // Returns distinct strings of GramBytes to `max_bytes` that kMinKeyCount samples contain as a whole: the
  // common prefix of that many adjacent suffixes. These start with the same gram, so each is from another
  // sample.
  template <size_t GramBytes>
  Pieces collect_pieces(GramTable& frequent, size_t max_bytes) const {
    const MappedVector<Suffix> suffixes = collect_suffixes<GramBytes>(frequent, max_bytes);
    const auto count_shared_bytes = [&](size_t index) -> size_t {
      if (index + kMinKeyCount > suffixes.size() ||
          suffixes[index].gram_hash != suffixes[index + kMinKeyCount - 1].gram_hash)
        return 0;
      const std::string_view first = get_text(suffixes[index]);
      return std::ranges::mismatch(first, get_text(suffixes[index + kMinKeyCount - 1])).in1 - first.begin();
    };
    Pieces pieces;
    size_t previous_bytes = 0;
    size_t shared_bytes = count_shared_bytes(0);
    for (size_t index = 0; index < suffixes.size(); ++index) {
      const size_t next_bytes = count_shared_bytes(index + 1);
      // Any but a local maximum is a prefix of an adjacent piece.
      if (shared_bytes >= GramBytes && shared_bytes > previous_bytes && shared_bytes >= next_bytes)
        pieces.push_back(
            extend_piece(std::span(suffixes).subspan(index, kMinKeyCount), shared_bytes, max_bytes));
      previous_bytes = std::exchange(shared_bytes, next_bytes);
    }
    std::ranges::sort(pieces);
    pieces.erase(std::ranges::unique(pieces).begin(), pieces.end());
    return pieces;
  }

  // Returns the first `shared_bytes` of `suffixes`, with the preceding bytes that all their samples share.
  std::string_view extend_piece(std::span<const Suffix> suffixes, size_t shared_bytes,
                                size_t max_bytes) const {
    const char* start = get_text(suffixes.front()).data();
    size_t added_bytes = 0;
    const auto shares_previous_byte = [&](Suffix suffix) {
      return suffix.offset > added_bytes &&
             *(get_text(suffix).data() - added_bytes - 1) == *(start - added_bytes - 1);
    };
    while (shared_bytes + added_bytes < max_bytes && std::ranges::all_of(suffixes, shares_previous_byte))
      ++added_bytes;
    return {start - added_bytes, shared_bytes + added_bytes};
  }

  // Greedy set cover with lazy updates. Removes the grams of each selected piece from `grams`.
  void select_pieces(const Pieces& pieces, GramTable& grams, size_t max_bytes,
                     MappedVector<ScoredPiece>& selected) const {
    for (auto& [hash, gram] : grams) gram.last_text = 0;
    uint32_t scoring_number = 0;
    const auto compute_score = [&](std::string_view piece) {
      uint64_t sum = 0;
      ++scoring_number;
      for_each_gram<kShortGramBytes>(piece, [&](uint64_t hash, size_t) {
        const auto found = grams.find(hash);
        if (found != grams.end() && std::exchange(found->second.last_text, scoring_number) != scoring_number)
          sum += found->second.count;
      });
      return static_cast<float>(static_cast<double>(sum) /
                                (static_cast<double>(piece.size()) + kPieceCostBytes));
    };
    std::priority_queue<ScoredPiece, MappedVector<ScoredPiece>> queue;
    for (const std::string_view piece : pieces) queue.emplace(compute_score(piece), piece);
    while (!queue.empty() && max_bytes >= kPrivateStringBytes && !stop_token_.stop_requested()) {
      const auto [old_score, piece] = queue.top();
      queue.pop();
      const float score = piece.size() <= max_bytes ? compute_score(piece) : 0;
      if (score == 0) continue;
      if (score < 0.9F * old_score) {
        queue.emplace(score, piece);
        continue;
      }
      selected.emplace_back(score, piece);
      max_bytes -= piece.size();
      for_each_gram<kShortGramBytes>(piece, [&](uint64_t hash, size_t) { grams.erase(hash); });
    }
  }

  const std::span<const std::string_view> samples_;
  const std::stop_token& stop_token_;
  const uint64_t seed_ = generate_secret();
  size_t sample_bytes_ = 0;
};

// Prepends the entropy tables, which hold only symbol frequencies.
std::string finalize_dictionary(std::string_view content, std::span<const std::string_view> samples) {
  MappedVector<char> bytes;
  MappedVector<size_t> sizes;
  // Spread over the set, which is in the order of writing.
  size_t total_bytes = 0;
  for (const std::string_view sample : samples) total_bytes += sample.size();
  for (size_t index = 0; index < samples.size(); index += (total_bytes / kEntropySampleBytes) + 1) {
    bytes.insert(bytes.end(), samples[index].begin(), samples[index].end());
    sizes.push_back(samples[index].size());
  }
  // The values' own level gains 1%, but for this size zstd allocates 7 MiB, which malloc keeps. That pays
  // only for the large tenants, whose samples are large.
  const bool saves_memory = content.size() > 120 * kKiB && total_bytes < 24 * kMiB;
  const int level = saves_memory ? kFastCompressionLevel : kDictionaryCompressionLevel;
  std::string dictionary(content.size() + kMaxEntropyTableBytes, '\0');
  const size_t length =
      ZDICT_finalizeDictionary(dictionary.data(), dictionary.size(), content.data(), content.size(),
                               bytes.data(), sizes.data(), sizes.size(), {.compressionLevel = level});
  dictionary.resize(ZDICT_isError(length) != 0 ? 0 : length);
  return dictionary;
}

}  // namespace

std::string train_dictionary(std::span<const std::string_view> samples, size_t max_content_bytes,
                             const std::stop_token& stop_token) {
  const Trainer trainer(samples, stop_token);
  std::string content = trainer.build_content(max_content_bytes);
  if (content.size() < kMinContentBytes) return {};
  for (int round = 0; round < kMaxScrubRounds; ++round) {
    if (!trainer.scrub_rare_strings(content, static_cast<char>(0xF5 + round)))
      return stop_token.stop_requested() ? std::string() : finalize_dictionary(content, samples);
  }
  return {};
}

}  // namespace memtide
