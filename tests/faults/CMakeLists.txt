add_library(history_checker STATIC
  history/key_checker.cpp history/model.cpp history/operation.cpp history/value_codec.cpp)
target_include_directories(history_checker PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(history_checker PUBLIC memtide_base absl::inlined_vector)

add_executable(memtide-history
  history/binary_protocol.cpp history/client.cpp history/main.cpp history/meta_protocol.cpp history/report.cpp
  history/reply_stream.cpp history/stats_poller.cpp history/text_protocol.cpp history/workload.cpp)
target_link_libraries(memtide-history PRIVATE
  test_socket history_checker CLI11::CLI11 nlohmann_json::nlohmann_json)

memtide_add_test(history_checker SOURCES history/checker_test.cpp DEPENDS history_checker)

add_executable(memtide-fault-proxy proxy/main.cpp proxy/proxy.cpp)
target_link_libraries(memtide-fault-proxy PRIVATE test_socket memtide_transport nlohmann_json::nlohmann_json)
