memtide_add_library(bench_systems
  SOURCES comparison.cpp deployment.cpp emulated_network.cpp monitor.cpp probes.cpp server_group.cpp
  DEPENDS memtide_bench_link memtide_bench_load memtide_bench_optimum memtide_launcher)
