memtide_add_library(frontend_scheduling
  SOURCES backlog_monitor.cpp buffer_budget.cpp load_balancer.cpp pending_fills.cpp
          request_timer.cpp scheduler.cpp
  DEPENDS memtide_base memtide_config absl::flat_hash_map absl::inlined_vector absl::node_hash_map Boost::headers)
