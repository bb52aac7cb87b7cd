memtide_add_library(config
  SOURCES config.cpp config_reader.cpp config_writer.cpp memory_limit.cpp secrets.cpp table_reader.cpp
  DEPENDS memtide_base tomlplusplus::tomlplusplus)
