memtide_add_library(sim
  SOURCES fault_injector.cpp fault_scenario.cpp fleet.cpp model_cache.cpp model_replicas.cpp promise_checker.cpp
          random_policy.cpp server_process.cpp synthetic_workload.cpp tenant_mover.cpp
  DEPENDS memtide_market_auction memtide_cluster_tracker)
target_include_directories(memtide_sim PUBLIC ${PROJECT_SOURCE_DIR})
