memtide_add_library(cli
  SOURCES
    audit_command.cpp
    borrower_losses.cpp
    check_config_command.cpp
    cluster_command.cpp
    control_commands.cpp
    fleet_view.cpp
    hotkeys_command.cpp
    ledger_audit.cpp
    output.cpp
    report_command.cpp
    reservation_plan.cpp
    reserve_command.cpp
    screen.cpp
    server_requests.cpp
    sizing_report.cpp
    status_commands.cpp
  DEPENDS memtide_admin memtide_launcher)

add_executable(memtide main.cpp)
target_link_libraries(memtide PRIVATE memtide_cli memtide_server CLI11::CLI11)
target_compile_definitions(memtide PRIVATE MEMTIDE_VERSION="${PROJECT_VERSION}")
