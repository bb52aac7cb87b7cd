memtide_add_test(frontend
  SOURCES access_test.cpp backlog_monitor_test.cpp connection_move_test.cpp endpoint_test.cpp
          hot_key_sampler_test.cpp large_value_test.cpp
          overload_test.cpp read_ahead_test.cpp reply_memory_test.cpp request_batch_test.cpp scheduling_test.cpp
          session_client.cpp tcp_client.cpp
          protocol/binary_protocol_test.cpp protocol/command_generator.cpp protocol/data_block_test.cpp
          protocol/differential_test.cpp protocol/meta_protocol_test.cpp protocol/text_protocol_test.cpp
          waits/abandoned_write_test.cpp waits/lender_outage_test.cpp waits/miss_wait_test.cpp
          waits/input_times_test.cpp waits/pending_writes_test.cpp waits/repeated_stall_test.cpp
  DEPENDS memtide_sim_cache memtide_frontend memtide_launcher memtide_history)
target_sources(frontend_test PRIVATE ../support/accept_faults.cpp)
target_link_options(frontend_test PRIVATE LINKER:--wrap=accept4)
