memtide_add_library(bench_systems
  SOURCES comparison.cpp deployment.cpp monitor.cpp probes.cpp server_group.cpp
  DEPENDS memtide_bench_load memtide_bench_optimum memtide_launcher)
