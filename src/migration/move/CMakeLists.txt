memtide_add_library(migration_move
  SOURCES copy_pacer.cpp move_destination.cpp move_environment.cpp move_source.cpp socket_channel.cpp
  DEPENDS memtide_base memtide_crypto memtide_serialization Boost::headers)
