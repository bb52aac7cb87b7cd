memtide_add_test(tracker
  SOURCES canceled_release_test.cpp empty_pages_test.cpp gossip_test.cpp lease_test.cpp lease_transfer_test.cpp
          local_pool_test.cpp
          recall_notice_test.cpp reload_test.cpp replica_lease_test.cpp shutdown_test.cpp slow_lender_test.cpp
  DEPENDS memtide_sim)
memtide_add_fuzzer(tracker_message SOURCES message_fuzzer.cpp DEPENDS memtide_sim)
