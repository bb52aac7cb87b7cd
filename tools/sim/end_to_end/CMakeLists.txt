memtide_add_library(sim_end_to_end
  SOURCES client_model.cpp connection_model.cpp machine.cpp network_model.cpp page_link.cpp reader_model.cpp
          server_model.cpp simulation.cpp transfer_model.cpp
  DEPENDS memtide_bench_link memtide_bench_systems memtide_frontend_session memtide_server_control)
