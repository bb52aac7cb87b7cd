memtide_add_library(crypto
  SOURCES ipsec_mb_aes_gcm.cpp openssl_aes_gcm.cpp tls_engine.cpp tls_server_context.cpp
  DEPENDS memtide_base absl::function_ref absl::strings OpenSSL::Crypto OpenSSL::SSL)

if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
  target_link_libraries(memtide_crypto PUBLIC ${IPSEC_MB_LIBRARY})
endif()
