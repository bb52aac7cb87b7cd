memtide_add_library(cache_maintainer
  SOURCES dictionary_maintainer.cpp directory_scan.cpp index_maintainer.cpp index_sizer.cpp
  DEPENDS memtide_cache_store)
