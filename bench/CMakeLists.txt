# Headers are included by their path from the repository's root.
memtide_add_library(bench_traffic
  SOURCES traffic/fingerprint.cpp traffic/request_stream.cpp traffic/trace.cpp traffic/workload.cpp
  DEPENDS memtide_config absl::flat_hash_map PkgConfig::zstd csv)
target_include_directories(memtide_bench_traffic PUBLIC ${PROJECT_SOURCE_DIR})

memtide_add_library(bench_report
  SOURCES report/plot.cpp report/results.cpp report/summary.cpp report/tables.cpp
  DEPENDS memtide_bench_traffic nlohmann_json::nlohmann_json)

memtide_add_library(bench_optimum
  SOURCES optimum/allocation.cpp optimum/lru_stack.cpp optimum/optimum.cpp
  DEPENDS memtide_bench_report)

memtide_add_library(bench_load
  SOURCES
    load/cache_aside_session.cpp
    load/connection.cpp
    load/item_format.cpp
    load/load_generator.cpp
    load/reply_parser.cpp
    load/tenant_driver.cpp
  DEPENDS memtide_bench_report absl::flat_hash_set)

memtide_add_library(bench_systems
  SOURCES
    systems/comparison.cpp
    systems/deployment.cpp
    systems/monitor.cpp
    systems/probes.cpp
    systems/server_group.cpp
  DEPENDS memtide_bench_load memtide_bench_optimum memtide_launcher)

memtide_add_library(bench_throughput
  SOURCES
    throughput/canned_server.cpp
    throughput/measurement.cpp
    throughput/round_client.cpp
    throughput/round_session.cpp
    throughput/setup_runner.cpp
    throughput/suites.cpp
    throughput/wire_codec.cpp
  DEPENDS memtide_bench_systems)

add_executable(memtide-bench main.cpp throughput_commands.cpp workload_commands.cpp)
target_link_libraries(memtide-bench PRIVATE memtide_bench_throughput CLI11::CLI11)
