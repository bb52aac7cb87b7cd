memtide_add_library(launcher
  SOURCES child_process.cpp local_fleet.cpp port_reservations.cpp
  DEPENDS memtide_config memtide_http nlohmann_json::nlohmann_json)
