memtide_add_test(transport
  SOURCES
    authentication_test.cpp
    messaging_test.cpp
    page_io_test.cpp
    page_request_processor_test.cpp
    test_peer.cpp
  DEPENDS memtide_transport)

memtide_add_fuzzer(handshake SOURCES handshake_fuzzer.cpp DEPENDS memtide_transport)
memtide_add_fuzzer(datagram SOURCES datagram_fuzzer.cpp DEPENDS memtide_transport)
memtide_add_fuzzer(page_request SOURCES page_request_fuzzer.cpp DEPENDS memtide_transport)
