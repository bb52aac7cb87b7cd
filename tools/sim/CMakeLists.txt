add_subdirectory(cache)
add_subdirectory(curve)
add_subdirectory(end_to_end)
add_subdirectory(faults)
add_subdirectory(fleet_search)
add_subdirectory(scale)
add_subdirectory(search)
add_subdirectory(wait_search)

add_executable(memtide-sim
  main.cpp
  curve/curve_command.cpp
  end_to_end/run_command.cpp
  faults/faults_command.cpp
  fleet_search/fleet_search_command.cpp
  scale/market_command.cpp scale/result_table.cpp scale/workload_command.cpp
  search/search_command.cpp
  wait_search/wait_search_command.cpp)
target_link_libraries(memtide-sim PRIVATE memtide_sim memtide_sim_curve memtide_sim_scale memtide_sim_search
  memtide_sim_fleet_search memtide_sim_wait_search CLI11::CLI11 nlohmann_json::nlohmann_json)
