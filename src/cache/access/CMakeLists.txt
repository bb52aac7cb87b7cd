memtide_add_library(cache_access
  SOURCES access_recorder.cpp value_converter.cpp
          read/chain_reader.cpp read/item_finder.cpp read/item_lister.cpp read/plain_get_executor.cpp read/prefetch.cpp
          read/remote_reader.cpp
          write/item_writer.cpp write/partial_value_writer.cpp write/value_copier.cpp
  DEPENDS memtide_cache_space)
