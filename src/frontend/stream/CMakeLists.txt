memtide_add_library(frontend_stream
  SOURCES client_socket.cpp forwarded_input.cpp handshake_pool.cpp handshaker.cpp listener.cpp reply_pacer.cpp stream.cpp
          tls_client_stream.cpp
  DEPENDS memtide_frontend_session)
