memtide_add_library(cache_replication
  SOURCES replica_census.cpp replicator.cpp
  DEPENDS memtide_cache_remote)
