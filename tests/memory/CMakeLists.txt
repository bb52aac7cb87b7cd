memtide_add_test(ledger SOURCES ledger_test.cpp DEPENDS memtide_memory)
