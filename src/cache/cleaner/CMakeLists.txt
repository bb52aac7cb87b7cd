memtide_add_library(cache_cleaner
  SOURCES directory_cleaner.cpp expiry_scanner.cpp item_reviewer.cpp remote_compactor.cpp segment_cleaner.cpp
          survivor_reader.cpp
  DEPENDS memtide_cache_maintainer)
