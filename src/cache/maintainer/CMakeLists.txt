memtide_add_library(cache_maintainer
  SOURCES dictionary_maintainer.cpp index_maintainer.cpp
  DEPENDS memtide_cache_store)
