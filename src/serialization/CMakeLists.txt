memtide_add_library(serialization
  SOURCES checked_state.cpp state_codec.cpp
  DEPENDS memtide_base protobuf::libprotobuf-lite)
