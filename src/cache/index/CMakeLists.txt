memtide_add_library(cache_index
  SOURCES index.cpp shard_lock.cpp
  DEPENDS memtide_base memtide_serialization memtide_cache_eviction absl::function_ref)
