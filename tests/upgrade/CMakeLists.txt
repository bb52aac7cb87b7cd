memtide_add_test(upgrade
  SOURCES handover_file_test.cpp held_endpoint_test.cpp saved_decoder_test.cpp saved_fence_test.cpp
          ../frontend/session_client.cpp ../frontend/tcp_client.cpp
  DEPENDS memtide_sim_cache memtide_frontend memtide_history memtide_page)
memtide_add_fuzzer(handover SOURCES handover_fuzzer.cpp DEPENDS memtide_handover)
