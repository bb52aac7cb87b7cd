memtide_add_test(server SOURCES burst_detector_test.cpp maintenance_pool_test.cpp DEPENDS memtide_server)
memtide_add_test(wiring SOURCES wiring_test.cpp DEPENDS memtide_server memtide_sim_cache)
target_link_options(wiring_test PRIVATE LINKER:--wrap=getentropy)
memtide_add_fuzzer(state SOURCES state_fuzzer.cpp DEPENDS memtide_server)
