memtide_add_library(frontend_ordering
  SOURCES arrival_order.cpp close_monitor.cpp input_times.cpp pause_detector.cpp pending_writes.cpp
          recent_deletes.cpp
  DEPENDS memtide_base memtide_handover absl::flat_hash_map absl::flat_hash_set absl::inlined_vector)
