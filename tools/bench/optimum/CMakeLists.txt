memtide_add_library(bench_optimum
  SOURCES allocation.cpp optimum.cpp
  DEPENDS memtide_bench_report)
