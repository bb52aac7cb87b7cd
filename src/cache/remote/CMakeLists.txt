memtide_add_library(cache_remote
  SOURCES leased_pages.cpp remote_items.cpp remote_tier.cpp replica_pages.cpp
  DEPENDS memtide_cache_log)
