memtide_add_test(admin SOURCES authorization_test.cpp history_test.cpp DEPENDS memtide_admin)
