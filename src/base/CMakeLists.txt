# Not libspdlog.so: Debian 12's exports its own copies of fmt functions, which override those of libfmt and
# abort when {:?} meets truncated UTF-8.
memtide_add_library(base
  SOURCES
    background_writer.cpp
    clock.cpp
    log.cpp
    statistics/latency_histogram.cpp
    system/address.cpp
    system/file.cpp
    system/listening_socket.cpp
    system/mapped_region.cpp
    units.cpp
  DEPENDS absl::strings Boost::headers fmt::fmt spdlog::spdlog_header_only tl::expected Threads::Threads)
