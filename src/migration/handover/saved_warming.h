// The state of `warm_from`, as one program hands it to the next. Each visit_state is part of the format: see
// serialization/state_codec.h.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace memtide {

// One record of the warming file.
struct WarmingRecord {
  void visit_state(auto& visit) { visit(tenant, source, id, has_ended); }
  bool operator==(const WarmingRecord&) const = default;

  std::string tenant;
  std::string source;
  uint64_t id = 0;  // Random, and the value of the source's marker. 0 in the records of release 0.4.0.
  bool has_ended = false;
};

// Sums of a source's statistics.
struct SourceWriteCounts {
  void visit_state(auto& visit) { visit(store_count, removal_count); }
  bool operator==(const SourceWriteCounts&) const = default;

  uint64_t store_count = 0;
  uint64_t removal_count = 0;  // It includes the tenant's invalidations.
};

struct SavedWarmer {
  void visit_state(auto& visit) { visit(copy_write_counts, is_copied, has_invalid_items); }

  // Until the cutover: the items are copies, which are valid while the source has these counts. Zeros stand
  // for unknown counts, so the copies then last only if the source has lost its items or does not answer.
  std::optional<SourceWriteCounts> copy_write_counts;
  bool is_copied = false;
  bool has_invalid_items = false;  // Warming must start again.
};

}  // namespace memtide
