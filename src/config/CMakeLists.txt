memtide_add_library(config
  SOURCES config.cpp config_reader.cpp config_writer.cpp resource_limits.cpp secrets.cpp table_reader.cpp
          tls_reader.cpp
  DEPENDS memtide_base memtide_crypto tomlplusplus::tomlplusplus)
