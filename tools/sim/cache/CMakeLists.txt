memtide_add_library(sim_cache
  SOURCES cache_harness.cpp fake_network.cpp
  DEPENDS memtide_cache_manifest)
target_include_directories(memtide_sim_cache PUBLIC ${PROJECT_SOURCE_DIR})
