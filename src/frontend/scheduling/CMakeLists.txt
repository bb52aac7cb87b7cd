memtide_add_library(frontend_scheduling
  SOURCES backlog_monitor.cpp large_read_budget.cpp load_balancer.cpp pending_fills.cpp remote_window.cpp
          request_timer.cpp scheduler.cpp
  DEPENDS memtide_base memtide_cache absl::flat_hash_map absl::inlined_vector absl::node_hash_map Boost::headers)
