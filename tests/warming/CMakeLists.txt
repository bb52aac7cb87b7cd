memtide_add_test(warming
  SOURCES ../frontend/session_client.cpp dump_test.cpp random_schedule_test.cpp source_protocol_test.cpp
          warmer_test.cpp warming_simulation.cpp
  DEPENDS memtide_migration_warming memtide_sim_cache)
memtide_add_fuzzer(source_reply
  SOURCES source_reply_fuzzer.cpp
  DEPENDS memtide_migration_warming
  DICTIONARY source_reply.dict)
