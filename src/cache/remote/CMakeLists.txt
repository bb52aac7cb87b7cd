memtide_add_library(cache_remote
  SOURCES deferred_updates.cpp remote_items.cpp remote_tier.cpp remote_tier_transfers.cpp
  DEPENDS memtide_cache_log)
