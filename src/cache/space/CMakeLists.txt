memtide_add_library(cache_space
  SOURCES expired_items.cpp flushed_segments.cpp
          page_releaser.cpp recency_maintainer.cpp segment_cleaner.cpp segment_order.cpp segment_search.cpp
          slot_wait_queue.cpp space_manager.cpp space_manager_cleaning.cpp unindexed_chains.cpp
  DEPENDS memtide_cache_maintainer)
