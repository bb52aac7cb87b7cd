add_subdirectory(control)

memtide_add_library(server
  SOURCES
    arena_populator.cpp
    control_loop.cpp
    maintenance_pool.cpp
    move/arriving_cache.cpp
    move/departing_cache.cpp
    move/move_service.cpp
    placement/directory_entries.cpp
    placement/directory_exchange.cpp
    placement/directory_file.cpp
    placement/directory_service.cpp
    placement/directory_sync.cpp
    placement/forwarding_acceptor.cpp
    placement/forwarding_service.cpp
    placement/held_clients.cpp
    placement/home_connector.cpp
    placement/initial_placement.cpp
    placement/peer_exchange.cpp
    placement/placement_manager.cpp
    placement/placement_records.cpp
    placement/replaced_file.cpp
    placement/secret_recovery.cpp
    placement/shard_directory.cpp
    placement/tenant_offer.cpp
    run_server.cpp
    running_tenant.cpp
    saved_state.cpp
    server.cpp
    state_store.cpp
    tenant_set.cpp
    tenant_sockets.cpp
    upgrade/handover_check.cpp
    upgrade/suspension.cpp
    upgrade/upgrader.cpp
  DEPENDS memtide_admin memtide_frontend memtide_frontend_forwarding memtide_migration_move memtide_migration_warming
          memtide_server_control memtide_transport)
target_compile_definitions(memtide_server PRIVATE MEMTIDE_VERSION="${PROJECT_VERSION}")
# GCC 12 reports this for Asio's coroutine frames when it inlines their operator new, but not their operator delete.
target_compile_options(memtide_server PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-mismatched-new-delete>)
