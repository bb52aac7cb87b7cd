memtide_add_library(workload
  SOURCES data/corpus.cpp data/generated_text.cpp data/trace.cpp fingerprint.cpp item_format.cpp lru_cache.cpp
          lru_stack.cpp random_workload.cpp request_stream.cpp source_reader.cpp source_stream.cpp workload.cpp
          workload_reader.cpp
  DEPENDS memtide_config absl::flat_hash_map absl::flat_hash_set zstd::libzstd_static csv)
target_include_directories(memtide_workload PUBLIC ${PROJECT_SOURCE_DIR})
