memtide_add_library(cache_remote
  SOURCES deferred_updates.cpp leased_pages.cpp remote_items.cpp remote_tier.cpp
  DEPENDS memtide_cache_log)
