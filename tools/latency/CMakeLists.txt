add_executable(memtide-latency application.cpp bare_server.cpp main.cpp)
target_link_libraries(memtide-latency PRIVATE memtide_client memtide_workload CLI11::CLI11 nlohmann_json::nlohmann_json)
