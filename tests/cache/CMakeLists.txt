memtide_add_test(cache
  SOURCES capacity_test.cpp eviction_test.cpp extent_allocator_test.cpp format_test.cpp model_test.cpp
          shift_detector_test.cpp stale_value_test.cpp
  DEPENDS memtide_sim_cache)
