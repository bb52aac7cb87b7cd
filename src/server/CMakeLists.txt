memtide_add_library(server
  SOURCES
    arena_populator.cpp
    control_loop.cpp
    effect_executor.cpp
    maintenance_pool.cpp
    run_server.cpp
    running_tenant.cpp
    saved_state.cpp
    server.cpp
    state_store.cpp
    tenant_set.cpp
    tenant_sockets.cpp
    transfer_rate.cpp
  DEPENDS memtide_admin memtide_frontend memtide_market_auction memtide_cluster_tracker memtide_transport)
