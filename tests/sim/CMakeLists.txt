memtide_add_test(fault_scenario SOURCES fault_scenario_test.cpp DEPENDS memtide_sim)
memtide_add_test(search SOURCES search_test.cpp DEPENDS memtide_sim_search)
# It has one thread.
if(NOT MEMTIDE_SANITIZERS MATCHES thread)
  memtide_add_test(transfer_model SOURCES transfer_model_test.cpp DEPENDS memtide_sim_end_to_end)
  memtide_add_test(end_to_end SOURCES end_to_end_test.cpp DEPENDS memtide_sim_wait_search)
  target_compile_definitions(end_to_end_test PRIVATE MEMTIDE_WORKLOAD_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/workloads"
                                                     MEMTIDE_SANITIZERS="${MEMTIDE_SANITIZERS}")
endif()
