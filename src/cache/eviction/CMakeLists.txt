memtide_add_library(cache_eviction
  SOURCES eviction_policy.cpp lifetime_solver.cpp shadow_table.cpp
  DEPENDS memtide_base absl::flat_hash_map absl::node_hash_map)
