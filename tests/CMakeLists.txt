# One subdirectory for each component.
