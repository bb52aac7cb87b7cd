memtide_add_library(frontend
  SOURCES access_policy.cpp aging_filter.cpp
          arrival_monitor.cpp authentication_throttle.cpp client_socket.cpp connection.cpp
          connection_group.cpp connection_list.cpp endpoint.cpp
          frontend.cpp hot_key_sampler.cpp input_arrival.cpp large_read_budget.cpp pending_fills.cpp remote_window.cpp round_trip_time.cpp
          request_scanner.cpp retired_writes.cpp session.cpp
          session_values.cpp session_writes.cpp statistics.cpp tenant_context.cpp worker.cpp write_history.cpp
  DEPENDS absl::flat_hash_set absl::node_hash_map
          memtide_cache memtide_config memtide_protocol Boost::headers OpenSSL::Crypto)
target_compile_definitions(memtide_frontend PRIVATE MEMTIDE_VERSION="${PROJECT_VERSION}")
