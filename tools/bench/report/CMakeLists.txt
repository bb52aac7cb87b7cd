memtide_add_library(bench_report
  SOURCES plot.cpp results.cpp summary.cpp tables.cpp
  DEPENDS memtide_workload nlohmann_json::nlohmann_json)
