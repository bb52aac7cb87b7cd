memtide_add_library(cli_common SOURCES output.cpp server_requests.cpp DEPENDS memtide_admin)
