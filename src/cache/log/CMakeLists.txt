memtide_add_library(cache_log
  SOURCES chain.cpp log.cpp record_directory.cpp replication_budget.cpp slot_allocator.cpp
  DEPENDS memtide_cache_codec memtide_cache_command memtide_cache_index memtide_memory absl::btree
          absl::flat_hash_map absl::inlined_vector Boost::headers)
