memtide_add_library(memory
  SOURCES ledger.cpp page_arena.cpp
  DEPENDS memtide_base absl::flat_hash_map)
