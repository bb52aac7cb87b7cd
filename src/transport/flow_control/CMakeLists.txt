memtide_add_library(flow_control
  SOURCES
    stall_budget.cpp
    tcp_info.cpp
    transfer_buffer_pool.cpp
    transfer_window.cpp
  DEPENDS memtide_base)
