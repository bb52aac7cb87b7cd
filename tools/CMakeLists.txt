# The programs that measure and check memtide. Headers are included by their path from the repository's root.
include_directories(${PROJECT_SOURCE_DIR})

add_subdirectory(bench)
add_subdirectory(client)
add_subdirectory(history)
add_subdirectory(sim)
add_subdirectory(workload)
