memtide_add_library(serialization
  SOURCES checked_state.cpp parallel_tasks.cpp state_codec.cpp
  DEPENDS memtide_base absl::function_ref protobuf::libprotobuf-lite)
