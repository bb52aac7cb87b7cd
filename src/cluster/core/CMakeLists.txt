memtide_add_library(cluster_core
  SOURCES context.cpp wire.cpp
  DEPENDS memtide_base memtide_serialization protobuf::libprotobuf-lite)
protobuf_generate(TARGET memtide_cluster_core PROTOS messages.proto APPEND_PATH)
target_include_directories(memtide_cluster_core SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/src)
