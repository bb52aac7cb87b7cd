memtide_add_library(sim_wait_search
  SOURCES random_scenario.cpp scenario_check.cpp
  DEPENDS memtide_sim_end_to_end)
