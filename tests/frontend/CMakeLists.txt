memtide_add_test(frontend
  SOURCES abandoned_write_test.cpp access_test.cpp binary_protocol_test.cpp command_generator.cpp
          connection_move_test.cpp data_block_test.cpp differential_test.cpp endpoint_test.cpp hot_key_sampler_test.cpp
          large_value_test.cpp lender_outage_test.cpp meta_protocol_test.cpp miss_wait_test.cpp
          overload_test.cpp pending_writes_test.cpp read_ahead_test.cpp repeated_stall_test.cpp reply_memory_test.cpp
          request_batch_test.cpp scheduling_test.cpp session_client.cpp tcp_client.cpp text_protocol_test.cpp
  DEPENDS memtide_sim_cache memtide_frontend memtide_launcher memtide_history)
target_sources(frontend_test PRIVATE ../support/accept_faults.cpp)
target_link_options(frontend_test PRIVATE LINKER:--wrap=accept4)
