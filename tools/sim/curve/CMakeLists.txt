memtide_add_library(sim_curve
  SOURCES curve_accuracy.cpp
  DEPENDS memtide_market_curve memtide_workload)
