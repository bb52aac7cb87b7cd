memtide_add_library(handover
  SOURCES handover_file.cpp program.cpp saved_decoder.cpp validator_process.cpp
  DEPENDS memtide_base memtide_protocol memtide_serialization)
