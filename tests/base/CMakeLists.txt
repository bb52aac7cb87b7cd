memtide_add_test(base SOURCES address_test.cpp latency_histogram_test.cpp log_test.cpp units_test.cpp
  DEPENDS memtide_base)
memtide_add_fuzzer(value SOURCES value_fuzzer.cpp DEPENDS memtide_base)
