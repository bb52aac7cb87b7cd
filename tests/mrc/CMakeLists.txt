memtide_add_test(mrc
  SOURCES curve_estimator_test.cpp
  DEPENDS memtide_mrc)
