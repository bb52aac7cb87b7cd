memtide_add_library(protocol
  SOURCES binary_codec.cpp byte_buffer.cpp codec.cpp meta_codec.cpp request.cpp text_codec.cpp
  DEPENDS memtide_base memtide_cache absl::strings)
