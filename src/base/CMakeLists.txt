# Not libspdlog.so: Debian 12's exports its own copies of fmt functions, which override those of libfmt and
# abort when {:?} meets truncated UTF-8.
memtide_add_library(base
  SOURCES
    address.cpp
    background_writer.cpp
    clock.cpp
    file.cpp
    latency_histogram.cpp
    listening_socket.cpp
    log.cpp
    mapped_region.cpp
    units.cpp
  DEPENDS absl::strings Boost::headers fmt::fmt spdlog::spdlog_header_only tl::expected Threads::Threads)
