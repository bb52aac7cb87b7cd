memtide_add_library(market_auction
  SOURCES auction.cpp bid_codec.cpp herding_limits.cpp lease_book.cpp lender_selector.cpp local_market.cpp
          market_policy.cpp replica_planner.cpp
  DEPENDS memtide_market_valuation protobuf::libprotobuf-lite)
protobuf_generate(TARGET memtide_market_auction PROTOS bid.proto APPEND_PATH)
target_include_directories(memtide_market_auction SYSTEM PRIVATE ${PROJECT_BINARY_DIR}/src)
