# One subdirectory for each component.
add_subdirectory(cache)
add_subdirectory(faults)
