memtide_add_test(cli SOURCES ledger_audit_test.cpp sizing_report_test.cpp DEPENDS memtide_cli)
