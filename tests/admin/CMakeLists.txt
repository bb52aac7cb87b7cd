memtide_add_test(admin SOURCES authorization_test.cpp history_test.cpp DEPENDS memtide_admin)
memtide_add_fuzzer(admin_request SOURCES request_fuzzer.cpp DEPENDS memtide_admin)
