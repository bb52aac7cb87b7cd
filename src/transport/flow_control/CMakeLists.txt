memtide_add_library(flow_control
  SOURCES
    link_controller.cpp
    longer_path_detector.cpp
    read_gate.cpp
    transfer_buffer_pool.cpp
    transfer_pacer.cpp
    transfer_queue.cpp
    transfer_scheduler.cpp
  DEPENDS memtide_base memtide_memory)
