memtide_add_library(base
  SOURCES mapped_region.cpp
  DEPENDS fmt::fmt tl::expected Threads::Threads)
