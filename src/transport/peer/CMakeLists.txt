memtide_add_library(peer
  SOURCES
    address_resolver.cpp
    cluster_keys.cpp
    datagram_codec.cpp
    exit_detector.cpp
    handshake.cpp
    handshake_queue.cpp
    networking.cpp
    nonce_handshake.cpp
    peer_connection.cpp
    peer_listener.cpp
    redundant_connect.cpp
    tls_stream.cpp
  DEPENDS memtide_base memtide_crypto absl::flat_hash_map Boost::headers OpenSSL::SSL)
# GCC 12 reports this for Asio's coroutine frames when it inlines their operator new, but not their operator delete.
target_compile_options(memtide_peer PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-mismatched-new-delete>)
