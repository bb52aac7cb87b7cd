memtide_add_library(page
  SOURCES
    batch_codec.cpp
    lender_monitor.cpp
    page_connection.cpp
    page_fence.cpp
    page_receiver.cpp
    page_request_processor.cpp
    page_server.cpp
    tcp_page_reader.cpp
    tcp_page_transfer.cpp
  DEPENDS memtide_flow_control memtide_memory memtide_peer memtide_serialization)
