cmake_minimum_required(VERSION 3.25)
project(memtide VERSION 0.5.0 LANGUAGES CXX)

include(cmake/build_options.cmake)
include(cmake/dependencies.cmake)

add_subdirectory(src)
add_subdirectory(tools)
add_subdirectory(packaging)

if(MEMTIDE_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
