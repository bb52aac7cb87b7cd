memtide_add_library(http
  SOURCES client.cpp server.cpp target.cpp
  DEPENDS memtide_base memtide_peer Boost::headers)
