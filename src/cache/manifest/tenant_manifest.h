// All of a tenant that is not in its pages: the segment table with its copies, the locations of the index and
// the directories, the chain heads, dictionaries, keys and seeds, and the state of eviction and of the
// estimator. A manifest and the pages are the whole tenant. Its size follows the segments and the chains, not
// the records.
//
// It consists of parts, which are saved and restored in parallel: the header with everything else, the
// estimator, ranges of the segments, and ranges of the chains.
//
// At most one process may serve a manifest, and only if no page has changed since it was saved.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "cache/cache.h"

namespace memtide {

class TenantManifest {
 public:
  struct Header {
    void visit_state(auto& visit) {
      visit(page_bytes, size_pages, secret, segment_bytes, shard_count, segment_count, chain_count,
            range_size);
    }

    uint32_t page_bytes = 0;
    uint32_t size_pages = 0;  // These two as in CacheOptions.
    uint64_t secret = 0;
    uint32_t segment_bytes = 0;  // These two follow from the sizes, in every program.
    uint32_t shard_count = 0;
    uint32_t segment_count = 0;  // These two include the free ones.
    uint32_t chain_count = 0;
    uint32_t range_size = 0;  // The segments or chains of one part.
  };

  // How a manifest applies to another machine, to which the pages have been copied.
  struct Relocation {
    absl::flat_hash_map<PageIndex, PageIndex> page_map;  // This server's page for each of the tenant's.
    Duration steady_clock_shift{};  // This machine's steady clock less that of the manifest.
    Duration unix_clock_offset{};   // The tenant's Unix time less this server's.
  };

  // Requires that no thread is in a batch or in run_maintenance. Jobs and transfers can be unfinished. The
  // cache can continue afterwards, which outdates the result. The result contains the tenant's keys.
  static std::vector<std::string> save_tenant(const Cache& cache, const CurveEstimator& estimator);
  // Verifies the checksum and the version of the first part, and the header. `parts` outlive the result.
  static Result<TenantManifest> open_manifest(std::span<const std::string_view> parts);

  // These two tell before a move whether its manifest can be restored. The counts of the header are 0.
  static Header describe_tenant(const Cache& cache);
  static Result<> check_geometry(const Header& header);

  const Header& get_header() const { return header_; }
  // Requires a cache without pages that no other thread has used yet. It neither reads nor writes the arena.
  // After an error, the cache can only be destroyed.
  Result<> restore_tenant(Cache& cache, CurveEstimator& estimator,
                          const Relocation* relocation = nullptr) const;

 private:
  void visit_part(auto& visit, size_t index, auto& cache, auto& estimator) const;

  Header header_;
  std::span<const std::string_view> parts_;
};

}  // namespace memtide
