add_subdirectory(control)

memtide_add_library(server
  SOURCES
    arena_populator.cpp
    control_loop.cpp
    maintenance_pool.cpp
    move/arriving_cache.cpp
    move/departing_cache.cpp
    move/move_service.cpp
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
  DEPENDS memtide_admin memtide_frontend memtide_migration_move memtide_migration_warming memtide_server_control memtide_transport)
target_compile_definitions(memtide_server PRIVATE MEMTIDE_VERSION="${PROJECT_VERSION}")
