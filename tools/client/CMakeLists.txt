# Links none of the server's codecs, so that it checks them independently.
memtide_add_library(client
  SOURCES binary_frame.cpp connection.cpp reply_parser.cpp wire_codec.cpp
  DEPENDS memtide_base memtide_crypto)
target_include_directories(memtide_client PUBLIC ${PROJECT_SOURCE_DIR})
