memtide_add_library(market_curve
  SOURCES curve_estimator.cpp large_item_sample.cpp miss_curve.cpp reuse_history.cpp shadow_queue.cpp
          unread_write_sample.cpp
  DEPENDS memtide_base memtide_serialization absl::flat_hash_map absl::flat_hash_set)
