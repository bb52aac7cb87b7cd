memtide_add_library(frontend_connection
  SOURCES coalescing_page_reader.cpp connection.cpp connection_group.cpp connection_mover.cpp endpoint.cpp
          read_ahead.cpp waiter.cpp worker.cpp
  DEPENDS memtide_frontend_stream)
