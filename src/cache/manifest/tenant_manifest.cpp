#include "cache/manifest/tenant_manifest.h"

#include <bit>
#include <tuple>

#include "cache/borrowed_metadata.h"
#include "cache/space/space_manager.h"
#include "market/curve/curve_estimator.h"
#include "serialization/checked_state.h"
#include "serialization/parallel_tasks.h"
#include "serialization/state_codec.h"

namespace memtide {
namespace {

using Header = TenantManifest::Header;

constexpr size_t kMainPart = 0;
constexpr size_t kEstimatorPart = 1;
constexpr size_t kFirstSegmentPart = 2;
// Takes about 2 ms.
constexpr uint32_t kRangeSize = 16 * StableTable<Chain>::kBlockSize;

size_t count_ranges(const Header& header, uint32_t element_count) {
  return (size_t{element_count} + header.range_size - 1) / header.range_size;
}
size_t get_first_chain_part(const Header& header) {
  return kFirstSegmentPart + count_ranges(header, header.segment_count);
}
size_t count_parts(const Header& header) {
  return get_first_chain_part(header) + count_ranges(header, header.chain_count);
}

std::pair<uint32_t, uint32_t> get_range(const Header& header, size_t range_index, uint32_t element_count) {
  return {range_index * header.range_size,
          std::min<size_t>((range_index + 1) * header.range_size, element_count)};
}

Header make_geometry_header(const ItemStore& store) {
  const Geometry& geometry = store.get_geometry();
  return {.page_bytes = geometry.page_bytes,
          .size_pages = store.get_options().size_pages,
          .secret = store.get_options().secret,
          .segment_bytes = geometry.segment_bytes,
          .shard_count = geometry.index.shard_count,
          .range_size = kRangeSize};
}

void verify_geometry(const Header& header) {
  const uint32_t page_bytes = header.page_bytes;
  require_state(std::has_single_bit(page_bytes) && page_bytes >= kMinPageBytes &&
                    page_bytes <= kMaxPageBytes && header.size_pages >= kMinTenantPages &&
                    header.size_pages <= get_max_tenant_pages(page_bytes),
                "a tenant cannot have {} pages of {} bytes", header.size_pages, page_bytes);
  const Geometry geometry(page_bytes, header.size_pages);
  require_state(
      header.segment_bytes == geometry.segment_bytes && header.shard_count == geometry.index.shard_count,
      "this program cannot use segments of {} bytes and {} index shards", header.segment_bytes,
      header.shard_count);
}

void verify_header(const Header& header, size_t part_count) {
  verify_geometry(header);
  require_state(header.range_size > 0 && header.range_size <= kRangeSize &&
                    header.range_size % StableTable<Chain>::kBlockSize == 0 &&
                    part_count == count_parts(header),
                "the manifest has {} parts for {} segments and {} chains", part_count, header.segment_count,
                header.chain_count);
}

}  // namespace

void TenantManifest::visit_part(auto& visit, size_t index, auto& cache, auto& estimator) const {
  ItemStore& store = *cache.store_;
  if (index == kMainPart) {
    visit(Header(header_), store, *cache.space_, *cache.borrowed_metadata_, cache.unix_clock_offset_);
  } else if (index == kEstimatorPart) {
    visit(estimator);
  } else if (index < get_first_chain_part(header_)) {
    const auto [first, end] = get_range(header_, index - kFirstSegmentPart, header_.segment_count);
    store.get_log().get_segment_table().visit_range(visit, first, end);
  } else {
    const auto [first, end] = get_range(header_, index - get_first_chain_part(header_), header_.chain_count);
    store.visit_chains(visit, first, end);
  }
}

std::vector<std::string> TenantManifest::save_tenant(const Cache& cache, const CurveEstimator& estimator) {
  TenantManifest manifest;
  manifest.header_ = describe_tenant(cache);
  manifest.header_.segment_count = cache.store_->get_log().get_end_id() - kFirstSegmentId;
  manifest.header_.chain_count = cache.store_->get_chains().get_end_id();
  std::vector<std::string> parts(count_parts(manifest.header_));
  run_state_tasks(parts.size(), [&](size_t index) {
    StateWriter writer;
    manifest.visit_part(writer, index, cache, estimator);
    parts[index] = append_state_trailer(writer.take_bytes());
  });
  return parts;
}

Result<TenantManifest> TenantManifest::open_manifest(std::span<const std::string_view> parts) {
  TenantManifest manifest;
  manifest.parts_ = parts;
  const auto read_header = [&] {
    StateReader reader(verify_state_trailer(parts.empty() ? "" : parts[kMainPart]));
    reader(manifest.header_);
    verify_header(manifest.header_, parts.size());
  };
  return catch_state_error(read_header).map([&] { return manifest; });
}

Header TenantManifest::describe_tenant(const Cache& cache) { return make_geometry_header(*cache.store_); }

Result<> TenantManifest::check_geometry(const Header& header) {
  return catch_state_error([&] { verify_geometry(header); });
}

Result<> TenantManifest::restore_tenant(Cache& cache, CurveEstimator& estimator,
                                        const Relocation* relocation) const {
  const auto read_part = [&](size_t index) {
    StateReader reader(verify_state_trailer(parts_[index]),
                       relocation != nullptr ? relocation->steady_clock_shift : Duration());
    visit_part(reader, index, cache, estimator);
    reader.finish_input();
  };
  return catch_state_error([&] {
    ItemStore& store = *cache.store_;
    const Header actual = describe_tenant(cache);
    require_state(std::tie(header_.page_bytes, header_.size_pages, header_.secret) ==
                      std::tie(actual.page_bytes, actual.size_pages, actual.secret),
                  "the manifest is for {} pages of {} bytes, and the cache for {} of {}", header_.size_pages,
                  header_.page_bytes, actual.size_pages, actual.page_bytes);
    if (relocation != nullptr) {
      require_state(!relocation->page_map.empty(), "the tenant has no page at this server");
      store.get_log().set_page_map(relocation->page_map);
    }
    store.get_log().get_segment_table().restore_size(header_.segment_count);
    store.get_chains().get_table().restore_size(header_.chain_count);
    // Only the main part depends on others.
    const size_t first_chain_part = get_first_chain_part(header_);
    run_state_tasks(2 + parts_.size() - first_chain_part, [&](size_t task) {
      if (task != kMainPart) return read_part(task == kEstimatorPart ? task : first_chain_part + task - 2);
      run_state_tasks(first_chain_part - kFirstSegmentPart,
                      [&](size_t range) { read_part(kFirstSegmentPart + range); });
      read_part(kMainPart);
    });
    require_state(store.get_index().get_held_block_count() > 0, "the manifest has no index");
    if (relocation != nullptr) cache.unix_clock_offset_ = relocation->unix_clock_offset;
  });
}

}  // namespace memtide
