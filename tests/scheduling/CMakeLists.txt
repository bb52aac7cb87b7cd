memtide_add_test(scheduling
  SOURCES arrival_tracker_test.cpp coalescing_page_reader_test.cpp load_balancer_test.cpp
          request_timer_test.cpp scheduler_test.cpp
  DEPENDS memtide_frontend_connection memtide_frontend_scheduling)
