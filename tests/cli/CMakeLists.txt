memtide_add_test(cli
  SOURCES fleet_capacity_test.cpp ledger_audit_test.cpp sizing_report_test.cpp
  DEPENDS memtide_cli_control memtide_cli_inspection)
