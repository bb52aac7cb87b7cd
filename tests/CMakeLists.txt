# One subdirectory for each component.
add_subdirectory(cache)
add_subdirectory(faults)
add_subdirectory(frontend)
add_subdirectory(fuzz)
add_subdirectory(transport)
