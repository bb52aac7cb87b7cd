# Compiler settings, and the functions that declare memtide's libraries and tests.

option(MEMTIDE_BUILD_TESTS "Build the tests" ON)
option(MEMTIDE_WARNINGS_AS_ERRORS "Treat compiler warnings as errors" OFF)
set(MEMTIDE_SANITIZERS "" CACHE STRING "Value of -fsanitize, such as address,undefined or thread")

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

# Designated initializers leave members at their defaults on purpose.
add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers)
if(MEMTIDE_WARNINGS_AS_ERRORS)
  add_compile_options(-Werror)
endif()
if(MEMTIDE_SANITIZERS)
  add_compile_options(-fsanitize=${MEMTIDE_SANITIZERS} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${MEMTIDE_SANITIZERS})
endif()

# Declares the static library memtide_<name>. Headers are included by their path below src/.
function(memtide_add_library name)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "" "SOURCES;DEPENDS")
  add_library(memtide_${name} STATIC ${ARG_SOURCES})
  target_include_directories(memtide_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(memtide_${name} PUBLIC ${ARG_DEPENDS})
endfunction()

# Declares the GoogleTest executable <name>_test and registers its cases with CTest.
function(memtide_add_test name)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "" "SOURCES;DEPENDS")
  add_executable(${name}_test ${ARG_SOURCES})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name}_test PRIVATE ${ARG_DEPENDS} GTest::gmock GTest::gtest_main)
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 600)
endfunction()
