memtide_add_test(eviction
  SOURCES eviction_policy_test.cpp miss_ratio_test.cpp shadow_table_test.cpp
  DEPENDS memtide_cache_eviction memtide_sim_search)
