add_subdirectory(fleet)
add_subdirectory(latency)
add_subdirectory(link)
add_subdirectory(load)
add_subdirectory(matrix)
add_subdirectory(optimum)
add_subdirectory(report)
add_subdirectory(systems)
add_subdirectory(throughput)

add_executable(memtide-bench
  density_command.cpp fleet_commands.cpp isolation_command.cpp latency_command.cpp main.cpp
  matrix_command.cpp throughput_commands.cpp workload_commands.cpp)
target_link_libraries(memtide-bench PRIVATE memtide_bench_fleet memtide_bench_latency memtide_bench_matrix memtide_bench_throughput CLI11::CLI11)
