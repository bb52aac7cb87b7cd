memtide_add_library(market
  SOURCES auction.cpp bid_codec.cpp credit.cpp curve_valuation.cpp fill_rate_estimator.cpp lender_load.cpp
          lender_selector.cpp local_market.cpp market_policy.cpp offer_thinner.cpp price_schedule.cpp
          tenant_account.cpp
  DEPENDS memtide_mrc memtide_cluster_tracker protobuf::libprotobuf-lite)
protobuf_generate(TARGET memtide_market PROTOS bid.proto APPEND_PATH)
target_include_directories(memtide_market SYSTEM PRIVATE ${PROJECT_BINARY_DIR}/src)
