memtide_add_library(cache_codec
  SOURCES
    compression_context.cpp cpu_budget.cpp dictionary_manager.cpp dictionary_table.cpp dictionary_trainer.cpp
    ipsec_mb_aes_gcm.cpp openssl_aes_gcm.cpp record_sealer.cpp training_schedule.cpp value_compressor.cpp
    value_frame.cpp
  DEPENDS memtide_base absl::function_ref Boost::headers OpenSSL::Crypto zstd::libzstd_static)

if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
  target_link_libraries(memtide_cache_codec PUBLIC ${IPSEC_MB_LIBRARY})
endif()
