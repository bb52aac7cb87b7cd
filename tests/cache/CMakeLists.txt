add_library(cache_harness STATIC cache_harness.cpp fake_network.cpp)
target_include_directories(cache_harness PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(cache_harness PUBLIC memtide_cache)

memtide_add_test(cache
  SOURCES capacity_test.cpp eviction_test.cpp extent_allocator_test.cpp format_test.cpp model_test.cpp
          shift_detector_test.cpp stale_value_test.cpp
  DEPENDS cache_harness)

memtide_add_fuzzer(remote_record SOURCES remote_record_fuzzer.cpp DEPENDS memtide_cache)
