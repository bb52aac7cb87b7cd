memtide_add_library(cache_space
  SOURCES flushed_segments.cpp job_planner.cpp page_releaser.cpp recency_maintainer.cpp segment_inspector.cpp
          segment_order.cpp segment_selector.cpp slot_wait_queue.cpp space_accountant.cpp space_manager.cpp
          unindexed_chains.cpp
  DEPENDS memtide_cache_cleaner memtide_cache_replication)
