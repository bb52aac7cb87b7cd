memtide_add_test(move SOURCES move_protocol_test.cpp moved_cache_test.cpp socket_channel_test.cpp
  DEPENDS memtide_migration_move memtide_sim_cache)
target_sources(move_test PRIVATE move_simulation.cpp)
