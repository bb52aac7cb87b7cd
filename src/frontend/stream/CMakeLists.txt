memtide_add_library(frontend_stream
  SOURCES client_socket.cpp listener.cpp reply_pacer.cpp stream.cpp
  DEPENDS memtide_frontend_session)
