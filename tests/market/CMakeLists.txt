memtide_add_test(market
  SOURCES market_policy_test.cpp pricing_test.cpp scale_simulator_test.cpp test_fleet.cpp
  DEPENDS memtide_sim memtide_sim_scale)
