memtide_add_library(bench_throughput
  SOURCES canned_server.cpp measurement.cpp round_client.cpp round_session.cpp setup_runner.cpp suites.cpp
  DEPENDS memtide_bench_systems)
