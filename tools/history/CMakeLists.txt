# Links none of the server's codecs, so that it checks them independently.
memtide_add_library(history
  SOURCES binary_protocol.cpp client.cpp key_checker.cpp meta_protocol.cpp model.cpp operation.cpp reply_stream.cpp
          report.cpp socket.cpp stats_poller.cpp text_protocol.cpp value_codec.cpp workload.cpp
  DEPENDS memtide_client absl::inlined_vector nlohmann_json::nlohmann_json)

add_executable(memtide-history main.cpp)
target_link_libraries(memtide-history PRIVATE memtide_history CLI11::CLI11)
