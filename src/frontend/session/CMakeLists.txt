memtide_add_library(frontend_session
  SOURCES connection_list.cpp hot_key_sampler.cpp remote_reads.cpp session.cpp
          statistics.cpp tenant_context.cpp value_download.cpp value_upload.cpp warming_gate.cpp
          write_sequencer.cpp
  DEPENDS memtide_frontend_access memtide_frontend_ordering memtide_frontend_scheduling memtide_protocol
          memtide_cache memtide_handover absl::flat_hash_set)
target_compile_definitions(memtide_frontend_session PRIVATE MEMTIDE_VERSION="${PROJECT_VERSION}")
