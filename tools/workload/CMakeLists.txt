memtide_add_library(workload
  SOURCES fingerprint.cpp item_format.cpp lru_stack.cpp request_stream.cpp trace.cpp workload.cpp
  DEPENDS memtide_config absl::flat_hash_map PkgConfig::zstd csv)
target_include_directories(memtide_workload PUBLIC ${PROJECT_SOURCE_DIR})
