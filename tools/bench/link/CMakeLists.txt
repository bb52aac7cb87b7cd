memtide_add_library(bench_link
  SOURCES link_model.cpp packet_relay.cpp pause_schedule.cpp process_pauser.cpp
  DEPENDS memtide_http memtide_workload)
