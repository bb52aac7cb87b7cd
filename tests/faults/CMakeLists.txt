add_executable(memtide-fault-proxy proxy/main.cpp proxy/proxy.cpp)
target_link_libraries(memtide-fault-proxy PRIVATE memtide_history memtide_transport nlohmann_json::nlohmann_json)
