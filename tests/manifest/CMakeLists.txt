memtide_add_test(manifest SOURCES format_version_test.cpp page_arena_test.cpp tenant_manifest_test.cpp
  DEPENDS memtide_sim memtide_sim_cache)
target_sources(manifest_test PRIVATE removal_faults.cpp)
target_link_options(manifest_test PRIVATE LINKER:--wrap=madvise)
target_compile_definitions(manifest_test PRIVATE MEMTIDE_STATE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}")
memtide_add_fuzzer(manifest SOURCES manifest_fuzzer.cpp RUNS 2000 DEPENDS memtide_sim memtide_sim_cache)
