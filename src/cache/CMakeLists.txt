memtide_add_library(cache
  SOURCES borrowed_metadata.cpp cache.cpp cache_access.cpp cache_access_chain.cpp cache_access_compression.cpp
          cache_access_prefetch.cpp cache_access_remote.cpp cache_access_write.cpp
  DEPENDS memtide_cache_space)
