memtide_add_test(cache_codec
  SOURCES record_sealer_test.cpp
  DEPENDS memtide_cache_codec)

memtide_add_fuzzer(sealed_record SOURCES sealed_record_fuzzer.cpp DEPENDS memtide_cache_codec)
