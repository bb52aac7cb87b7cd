memtide_add_test(market
  SOURCES herding_test.cpp lender_selector_test.cpp local_market_test.cpp market_policy_test.cpp
          planning_test.cpp pricing_test.cpp scale_simulator_test.cpp tenant_account_test.cpp test_fleet.cpp
  DEPENDS memtide_sim memtide_sim_scale)
memtide_add_test(curve
  SOURCES curve_estimator_test.cpp
  DEPENDS memtide_market_curve)
