memtide_add_library(cluster_lease
  SOURCES borrower_session.cpp borrowing.cpp holding.cpp lease_transfers.cpp lender_session.cpp lending.cpp
          local_pool.cpp replica_hosting.cpp
  DEPENDS memtide_cluster_core memtide_memory absl::btree absl::flat_hash_map absl::flat_hash_set)
