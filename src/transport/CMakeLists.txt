add_subdirectory(flow_control)
add_subdirectory(messaging)
add_subdirectory(page)
add_subdirectory(peer)

memtide_add_library(transport SOURCES peer_transport.cpp DEPENDS memtide_handover memtide_messaging memtide_page)
