# Compiler settings, and the functions that declare memtide's libraries and tests.

option(MEMTIDE_BUILD_TESTS "Build the tests" ON)
option(MEMTIDE_BUILD_FUZZERS "Build the libFuzzer targets; requires Clang" OFF)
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
# Clang reports a deprecated call inside libstdc++ 12's std::stable_sort.
add_compile_options($<$<CXX_COMPILER_ID:Clang>:-Wno-deprecated-declarations>)
# Without these, a prefetch for writing fetches the cache line as shared, and a bit count is a library call.
# x86-64 processors that lack PREFETCHW ignore it, and all since 2008 have POPCNT.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  add_compile_options(-mprfchw -mpopcnt)
endif()
if(MEMTIDE_WARNINGS_AS_ERRORS)
  add_compile_options(-Werror)
endif()
if(MEMTIDE_SANITIZERS)
  add_compile_options(-fsanitize=${MEMTIDE_SANITIZERS} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${MEMTIDE_SANITIZERS})
endif()
if(MEMTIDE_BUILD_FUZZERS)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()

# Declares the static library memtide_<name>. Headers are included by their path below src/.
function(memtide_add_library name)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "" "SOURCES;DEPENDS")
  add_library(memtide_${name} STATIC ${ARG_SOURCES})
  target_include_directories(memtide_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(memtide_${name} PUBLIC ${ARG_DEPENDS})
endfunction()

# These long tests have one thread, but tests/support/test_main.cpp cannot tell, since they start memcached.
set(MEMTIDE_TEST_FILTER "*")
if(MEMTIDE_SANITIZERS MATCHES thread)
  set(MEMTIDE_TEST_FILTER "-DifferentialTest.*Remote")
endif()

# Declares the GoogleTest executable <name>_test and registers its cases with CTest.
function(memtide_add_test name)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "" "SOURCES;DEPENDS")
  add_executable(${name}_test ${ARG_SOURCES})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name}_test PRIVATE ${ARG_DEPENDS} memtide_test_main)
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120 TEST_FILTER ${MEMTIDE_TEST_FILTER}
    NO_PRETTY_VALUES PROPERTIES TIMEOUT 600)
endfunction()

# Declares the libFuzzer executable <name>_fuzzer if MEMTIDE_BUILD_FUZZERS is on. The target `fuzzers`
# builds all of them, and `ctest -L fuzz` gives each a short seeded run. DICTIONARY and RUNS are optional.
function(memtide_add_fuzzer name)
  if(NOT MEMTIDE_BUILD_FUZZERS)
    return()
  endif()
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "DICTIONARY;RUNS" "SOURCES;DEPENDS")
  add_executable(${name}_fuzzer ${ARG_SOURCES})
  target_include_directories(${name}_fuzzer PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name}_fuzzer PRIVATE ${ARG_DEPENDS})
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  set_target_properties(${name}_fuzzer PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/fuzz)
  if(NOT TARGET fuzzers)
    add_custom_target(fuzzers)
  endif()
  add_dependencies(fuzzers ${name}_fuzzer)
  if(NOT ARG_RUNS)
    set(ARG_RUNS 20000)
  endif()
  set(arguments -seed=1 -runs=${ARG_RUNS})
  if(ARG_DICTIONARY)
    list(APPEND arguments -dict=${CMAKE_CURRENT_SOURCE_DIR}/${ARG_DICTIONARY})
  endif()
  add_test(NAME ${name}_fuzzer COMMAND ${name}_fuzzer ${arguments})
  set_tests_properties(${name}_fuzzer PROPERTIES LABELS fuzz TIMEOUT 600)
endfunction()
