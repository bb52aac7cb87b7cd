memtide_add_test(cache_codec
  SOURCES aes_gcm_test.cpp dictionary_trainer_test.cpp record_sealer_test.cpp value_compressor_test.cpp value_frame_test.cpp
  DEPENDS memtide_cache_codec)
# It limits the address space, which a sanitizer needs for itself.
if(NOT MEMTIDE_SANITIZERS)
  memtide_add_test(training_memory SOURCES training_memory_test.cpp DEPENDS memtide_cache_codec)
endif()

memtide_add_fuzzer(sealed_record SOURCES sealed_record_fuzzer.cpp DEPENDS memtide_cache_codec)
memtide_add_fuzzer(value_frame SOURCES value_frame_fuzzer.cpp DEPENDS memtide_cache_codec)
