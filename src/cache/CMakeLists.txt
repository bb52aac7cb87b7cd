memtide_add_library(cache
  SOURCES borrowed_metadata.cpp cache.cpp cache_access.cpp command_executor.cpp
  DEPENDS memtide_cache_access)
