memtide_add_library(frontend_connection
  SOURCES client_socket.cpp connection.cpp connection_group.cpp connection_mover.cpp endpoint.cpp
          read_ahead.cpp waiter.cpp worker.cpp
  DEPENDS memtide_frontend_session)
