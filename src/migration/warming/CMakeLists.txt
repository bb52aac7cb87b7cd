memtide_add_library(migration_warming
  SOURCES bulk_copier.cpp cache_updater.cpp source_marker.cpp source_protocol.cpp tcp_source_link.cpp
          tenant_warming.cpp warmer.cpp warming_file.cpp warming_service.cpp
  DEPENDS memtide_admin memtide_frontend_session memtide_peer)
