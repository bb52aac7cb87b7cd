add_library(memtide_sim_scale STATIC
  fluid_cache.cpp key_population.cpp reference_allocators.cpp replayed_tenant.cpp
  run_result.cpp sampled_tenant.cpp scenario.cpp tenant_model.cpp tracker_fleet.cpp)
target_include_directories(memtide_sim_scale PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(memtide_sim_scale
  PUBLIC memtide_sim memtide_workload memtide_market_auction memtide_cluster_tracker
  PRIVATE absl::flat_hash_set)
