memtide_add_library(cache_codec
  SOURCES record_sealer.cpp
  DEPENDS memtide_base absl::function_ref OpenSSL::Crypto)
