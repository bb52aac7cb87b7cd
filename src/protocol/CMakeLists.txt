memtide_add_library(protocol
  SOURCES binary_codec.cpp byte_buffer.cpp codec.cpp key_dump.cpp meta_decoder.cpp meta_encoder.cpp permissions.cpp
          request.cpp text_decoder.cpp text_encoder.cpp
  DEPENDS memtide_base memtide_cache_command absl::strings)
