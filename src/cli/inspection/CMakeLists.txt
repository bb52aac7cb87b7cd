memtide_add_library(cli_inspection
  SOURCES audit_command.cpp endpoints_command.cpp fleet_view.cpp hotkeys_command.cpp ledger_audit.cpp
          report_command.cpp screen.cpp sizing_report.cpp status_commands.cpp tenant_connection.cpp
          tenant_endpoints.cpp
  DEPENDS memtide_cli_common)
