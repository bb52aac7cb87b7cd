memtide_add_library(cache_store
  SOURCES eviction_clock.cpp item_store.cpp promotion_budget.cpp
  DEPENDS memtide_cache_remote memtide_market_curve)
