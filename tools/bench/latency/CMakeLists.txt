memtide_add_library(bench_latency
  SOURCES application.cpp
  DEPENDS memtide_bench_load memtide_bench_throughput)
