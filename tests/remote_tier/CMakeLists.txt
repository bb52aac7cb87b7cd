memtide_add_test(remote_tier
  SOURCES copies_model_test.cpp many_segments_test.cpp recall_test.cpp record_directory_test.cpp
          replica_census_test.cpp replication_test.cpp transition_test.cpp
  DEPENDS memtide_sim_cache)
