memtide_add_test(transport
  SOURCES
    address_resolver_test.cpp
    authentication_test.cpp
    batch_codec_test.cpp
    key_rotation_test.cpp
    lender_monitor_test.cpp
    link_controller_test.cpp
    messaging_test.cpp
    nonce_handshake_test.cpp
    page_io_test.cpp peer_listener_test.cpp
    page_request_processor_test.cpp
    read_hedging_test.cpp
    redundant_connect_test.cpp
    retransmission_timeout_test.cpp
    test_peer.cpp
    transfer_buffer_pool_test.cpp
  DEPENDS memtide_transport)
target_compile_definitions(transport_test PRIVATE MEMTIDE_SANITIZERS="${MEMTIDE_SANITIZERS}")

memtide_add_fuzzer(handshake SOURCES handshake_fuzzer.cpp DEPENDS memtide_transport)
memtide_add_fuzzer(batch SOURCES batch_fuzzer.cpp DEPENDS memtide_transport)
memtide_add_fuzzer(datagram SOURCES datagram_fuzzer.cpp DEPENDS memtide_transport)
memtide_add_fuzzer(page_request SOURCES page_request_fuzzer.cpp DEPENDS memtide_transport)

find_package(benchmark QUIET)
if(benchmark_FOUND)
  add_executable(page_io_benchmark EXCLUDE_FROM_ALL page_io_benchmark.cpp test_peer.cpp)
  target_include_directories(page_io_benchmark PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(page_io_benchmark PRIVATE memtide_transport benchmark::benchmark_main)
  set_target_properties(page_io_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
endif()
