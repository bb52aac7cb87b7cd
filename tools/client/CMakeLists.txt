memtide_add_library(client
  SOURCES connection.cpp reply_parser.cpp wire_codec.cpp
  DEPENDS memtide_workload)
