memtide_add_library(sim_fleet_search
  SOURCES fleet_comparison.cpp random_fleet.cpp
  DEPENDS memtide_bench_optimum memtide_sim_scale)
