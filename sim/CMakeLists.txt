memtide_add_library(sim
  SOURCES fault_injector.cpp fault_scenario.cpp fleet.cpp model_cache.cpp promise_checker.cpp
          random_policy.cpp server_process.cpp synthetic_workload.cpp
  DEPENDS memtide_market memtide_cluster_tracker)
target_include_directories(memtide_sim PUBLIC ${PROJECT_SOURCE_DIR})

add_subdirectory(scale)

add_executable(memtide-sim curve_accuracy.cpp curve_command.cpp faults_command.cpp main.cpp
  scale/market_command.cpp scale/result_table.cpp scale/workload_command.cpp)
target_link_libraries(memtide-sim PRIVATE memtide_bench_optimum memtide_sim memtide_sim_scale
  CLI11::CLI11 nlohmann_json::nlohmann_json)
