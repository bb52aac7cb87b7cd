memtide_add_library(memory
  SOURCES ledger.cpp page_arena.cpp
  DEPENDS memtide_base memtide_serialization absl::flat_hash_map)
