memtide_add_test(cache
  SOURCES active_bytes_test.cpp borrowed_metadata_test.cpp index_sizer_test.cpp
          capacity_test.cpp cause_test.cpp compression_test.cpp expiry_test.cpp format_test.cpp
          lagging_lender_test.cpp large_value_test.cpp model_test.cpp promotion_test.cpp protected_order_test.cpp
          overwrite_test.cpp owner_wait_test.cpp remote_tier_test.cpp stale_value_test.cpp
          job_planner_test.cpp remote_compaction_test.cpp touch_test.cpp update_test.cpp writer_wait_test.cpp
  DEPENDS memtide_market_valuation memtide_sim_cache)
