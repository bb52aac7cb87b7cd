#include "cache/manifest/tenant_manifest.h"

#include <bit>

#include "cache/borrowed_metadata.h"
#include "cache/space/space_manager.h"
#include "market/curve/curve_estimator.h"
#include "serialization/checked_state.h"
#include "serialization/state_codec.h"

namespace memtide {
namespace {

TenantManifest::Header make_header(uint32_t page_bytes, uint32_t size_pages, uint64_t secret) {
  const Geometry geometry(page_bytes, size_pages);
  return {page_bytes, size_pages, secret, geometry.segment_bytes, geometry.index.shard_count};
}

TenantManifest::Header make_header(const ItemStore& store) {
  return make_header(store.get_geometry().page_bytes, store.get_options().size_pages,
                     store.get_options().secret);
}

void verify_header(const TenantManifest::Header& header) {
  const uint32_t page_bytes = header.page_bytes;
  require_state(std::has_single_bit(page_bytes) && page_bytes >= kMinPageBytes &&
                    page_bytes <= kMaxPageBytes && header.size_pages >= kMinTenantPages &&
                    header.size_pages <= get_max_tenant_pages(page_bytes),
                "a tenant cannot have {} pages of {} bytes", header.size_pages, page_bytes);
  require_state(header == make_header(page_bytes, header.size_pages, header.secret),
                "this program cannot use segments of {} bytes and {} index shards", header.segment_bytes,
                header.shard_count);
}

}  // namespace

std::string TenantManifest::save_tenant(const Cache& cache, const CurveEstimator& estimator) {
  return append_state_trailer(encode_state(make_header(*cache.store_), *cache.store_, *cache.space_,
                                           *cache.borrowed_metadata_, estimator));
}

Result<TenantManifest> TenantManifest::open_manifest(std::string_view bytes) {
  TenantManifest manifest;
  const auto read_header = [&] {
    manifest.state_ = verify_state_trailer(bytes);
    StateReader reader(manifest.state_);
    reader(manifest.header_);
    verify_header(manifest.header_);
  };
  return catch_state_error(read_header).map([&] { return manifest; });
}

Result<> TenantManifest::restore_tenant(Cache& cache, CurveEstimator& estimator) const {
  return catch_state_error([&] {
    require_state(header_ == make_header(*cache.store_),
                  "the tenant has pages of {} bytes, and the arena has not", header_.page_bytes);
    read_state(state_, StateReader::kRemovedField, *cache.store_, *cache.space_, *cache.borrowed_metadata_,
               estimator);
    require_state(cache.store_->get_index().get_held_block_count() > 0, "the manifest has no index");
  });
}

}  // namespace memtide
