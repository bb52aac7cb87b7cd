memtide_add_library(cache_eviction
  SOURCES eviction_policy.cpp
  DEPENDS memtide_base)
