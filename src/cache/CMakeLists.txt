memtide_add_library(cache
  SOURCES
    cache.cpp cache_access.cpp cache_access_prefetch.cpp cache_access_write.cpp cleaning_scheduler.cpp
    commands.cpp eviction_policy.cpp extent_allocator.cpp hit_rate_sampler.cpp index.cpp index_maintainer.cpp
    log.cpp log_reclamation.cpp maintenance.cpp remote_items.cpp remote_tier.cpp segment_cleaner.cpp
    shard_lock.cpp storage.cpp
  DEPENDS memtide_base memtide_cache_codec memtide_cache_command memtide_memory memtide_market_curve
          absl::flat_hash_map absl::function_ref absl::strings
          Boost::headers)
