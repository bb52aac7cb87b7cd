memtide_add_library(cache_command SOURCES access_times.cpp commands.cpp DEPENDS memtide_base absl::strings)
