memtide_add_library(base
  SOURCES
    address.cpp
    file.cpp
    mapped_region.cpp
    units.cpp
  DEPENDS absl::strings fmt::fmt tl::expected Threads::Threads)
