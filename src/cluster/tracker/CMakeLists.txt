memtide_add_library(cluster_tracker
  SOURCES mechanism.cpp snapshots.cpp tracker.cpp
  DEPENDS memtide_cluster_lease memtide_cluster_membership)
