memtide_add_library(sim
  SOURCES cache/model_cache.cpp cache/model_replicas.cpp fault_injector.cpp fault_scenario.cpp fleet.cpp
          promise_checker.cpp random_policy.cpp server_process.cpp synthetic_workload.cpp tenant_mover.cpp
  DEPENDS memtide_market_auction memtide_cluster_tracker)
target_include_directories(memtide_sim PUBLIC ${PROJECT_SOURCE_DIR})
