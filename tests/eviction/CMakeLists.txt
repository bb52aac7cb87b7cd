memtide_add_test(eviction
  SOURCES eviction_policy_test.cpp shadow_table_test.cpp
  DEPENDS memtide_cache_eviction)

# These run on one thread, so ThreadSanitizer would only slow them down.
if(NOT MEMTIDE_SANITIZERS MATCHES thread)
  memtide_add_test(miss_ratio SOURCES miss_ratio_test.cpp DEPENDS memtide_sim_search)
endif()
