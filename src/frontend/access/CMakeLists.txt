memtide_add_library(frontend_access
  SOURCES access_policy.cpp authentication_throttle.cpp
  DEPENDS memtide_config memtide_protocol absl::flat_hash_map Boost::headers OpenSSL::Crypto)
