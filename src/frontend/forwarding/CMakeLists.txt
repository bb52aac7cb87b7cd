memtide_add_library(frontend_forwarding
  SOURCES delivery_queue.cpp forwarder.cpp relay.cpp
  DEPENDS memtide_frontend_stream memtide_peer)
