memtide_add_test(config SOURCES config_test.cpp DEPENDS memtide_config)
memtide_add_fuzzer(config SOURCES config_fuzzer.cpp DEPENDS memtide_config DICTIONARY config.dict)
