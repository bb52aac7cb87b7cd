memtide_add_library(cache_maintainer
  SOURCES compression_maintainer.cpp dictionary_maintainer.cpp directory_scan.cpp index_maintainer.cpp
          index_sizer.cpp item_compressor.cpp
  DEPENDS memtide_cache_store)
