add_library(test_socket STATIC socket.cpp)
target_include_directories(test_socket PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(test_socket PUBLIC memtide_base)
