memtide_add_library(market_valuation
  SOURCES credit.cpp curve_valuation.cpp fill_rate_estimator.cpp price_schedule.cpp tenant_account.cpp
  DEPENDS memtide_cluster_core memtide_market_curve)
