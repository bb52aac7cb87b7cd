memtide_add_library(tracker
  SOURCES borrower_session.cpp borrowing.cpp congestion_limit.cpp context.cpp gossip.cpp holding.cpp
          lender_session.cpp lending.cpp local_pool.cpp mechanism.cpp member_table.cpp offer_cache.cpp
          snapshots.cpp tracker.cpp wire.cpp
  DEPENDS memtide_memory absl::btree absl::flat_hash_map absl::flat_hash_set protobuf::libprotobuf-lite)
protobuf_generate(TARGET memtide_tracker PROTOS messages.proto APPEND_PATH)
target_include_directories(memtide_tracker SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/src)
