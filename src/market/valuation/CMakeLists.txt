memtide_add_library(market_valuation
  SOURCES fill_rate_estimator.cpp measured_prices.cpp price_schedule.cpp protected_items.cpp
          tenant_account.cpp valuation.cpp
  DEPENDS memtide_cluster_core memtide_market_curve)
