memtide_add_library(base
  SOURCES
    address.cpp
    file.cpp
    log.cpp
    mapped_region.cpp
    units.cpp
  DEPENDS absl::strings fmt::fmt spdlog::spdlog tl::expected Threads::Threads)
