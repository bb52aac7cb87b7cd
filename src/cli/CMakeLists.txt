add_subdirectory(common)
add_subdirectory(control)
add_subdirectory(inspection)

add_executable(memtide check_config_command.cpp cluster_command.cpp main.cpp)
target_link_libraries(memtide PRIVATE memtide_cli_control memtide_cli_inspection memtide_launcher memtide_server
                                      CLI11::CLI11)
target_compile_definitions(memtide PRIVATE MEMTIDE_VERSION="${PROJECT_VERSION}")
