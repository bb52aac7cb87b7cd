memtide_add_library(sim_search
  SOURCES lru_comparison.cpp search_report.cpp simulated_cache.cpp
  DEPENDS memtide_sim_cache memtide_workload)
