memtide_add_library(cluster_membership
  SOURCES gossip.cpp member_table.cpp offer_cache.cpp seed_list.cpp
  DEPENDS memtide_cluster_core absl::flat_hash_map absl::flat_hash_set)
