memtide_add_library(memory
  SOURCES page_arena.cpp
  DEPENDS memtide_base)
