memtide_add_library(bench_matrix
  SOURCES matrix_report.cpp matrix_runner.cpp
  DEPENDS memtide_bench_systems)
