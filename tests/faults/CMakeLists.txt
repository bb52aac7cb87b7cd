add_executable(memtide-fault-proxy proxy/main.cpp proxy/proxy.cpp)
target_link_libraries(memtide-fault-proxy PRIVATE memtide_history memtide_transport nlohmann_json::nlohmann_json)

if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64 AND NOT MEMTIDE_SANITIZERS)
  add_library(nonce_recorder MODULE nonce_recorder.cpp)
  set_target_properties(nonce_recorder PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endif()

if(NOT MEMTIDE_SANITIZERS)
  add_library(stalled_sync MODULE stalled_sync.cpp)
  set_target_properties(stalled_sync PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endif()
