# Links none of the server's codecs, so that it checks them independently.
memtide_add_library(history
  SOURCES binary_protocol.cpp checker/key_checker.cpp checker/model.cpp checker/operation.cpp client.cpp
          meta_protocol.cpp reply_stream.cpp report.cpp socket.cpp stats_poller.cpp text_protocol.cpp
          value_codec.cpp workload.cpp
  DEPENDS memtide_client absl::inlined_vector nlohmann_json::nlohmann_json)

add_executable(memtide-history main.cpp)
target_link_libraries(memtide-history PRIVATE memtide_history CLI11::CLI11)
