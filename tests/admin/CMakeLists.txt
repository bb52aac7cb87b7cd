memtide_add_test(admin SOURCES authorization_test.cpp fleet_summary_test.cpp history_test.cpp http_server_test.cpp
  ledger_document_test.cpp state_file_test.cpp
  DEPENDS memtide_admin)
target_compile_definitions(admin_test PRIVATE MEMTIDE_SANITIZERS="${MEMTIDE_SANITIZERS}")
memtide_add_fuzzer(admin_request SOURCES request_fuzzer.cpp DEPENDS memtide_admin)
