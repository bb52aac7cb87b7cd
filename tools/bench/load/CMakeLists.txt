memtide_add_library(bench_load
  SOURCES cache_aside_session.cpp load_generator.cpp open_loop_client.cpp tenant_driver.cpp
  DEPENDS memtide_bench_report memtide_client absl::flat_hash_map absl::flat_hash_set)
