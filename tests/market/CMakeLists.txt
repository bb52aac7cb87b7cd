memtide_add_test(market
  SOURCES auction_test.cpp fleet_outcome_test.cpp garbage_demand_test.cpp herding_test.cpp item_retention_test.cpp lender_selector_test.cpp
          market_policy_test.cpp pending_recall_pages_test.cpp paused_borrower_test.cpp penalized_lender_test.cpp reloading_owner_test.cpp
          late_replacement_test.cpp remote_tier_account_test.cpp scale_simulator_test.cpp tenant_account_test.cpp
          large_tenant_test.cpp lease_book_test.cpp owner_and_holder_test.cpp replica_market_test.cpp test_fleet.cpp
  DEPENDS memtide_sim memtide_sim_fleet_search)
memtide_add_test(curve
  SOURCES curve_estimator_test.cpp
  DEPENDS memtide_market_curve)
