memtide_add_library(cache_codec
  SOURCES
    decoded_value_cache.cpp dictionary_manager.cpp dictionary_table.cpp dictionary_trainer.cpp
    record_sealer.cpp training_schedule.cpp value_compressor.cpp
    value_frame.cpp
  DEPENDS memtide_base memtide_serialization memtide_crypto absl::function_ref Boost::headers OpenSSL::Crypto zstd::libzstd_static)
