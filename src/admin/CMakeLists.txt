memtide_add_library(admin
  SOURCES
    admin_server.cpp
    authorization.cpp
    commands.cpp
    dashboard_assets.cpp
    fleet_client.cpp
    fleet_proxy.cpp
    fleet_summary.cpp
    history.cpp
    member_json.cpp
    metrics.cpp
    reports.cpp
    state_file.cpp
    usage_history.cpp
    usage_recorder.cpp
  DEPENDS memtide_config memtide_http memtide_cluster_tracker nlohmann_json::nlohmann_json OpenSSL::Crypto
          prometheus-cpp::core)
target_compile_definitions(memtide_admin PRIVATE MEMTIDE_VERSION="${PROJECT_VERSION}")

find_file(MEMTIDE_CHART_LIBRARY chart.min.js PATHS /usr/share/javascript/chart.js REQUIRED
  DOC "Chart.js 3, from the Debian package libjs-chart.js")
set(dashboard_directory ${CMAKE_CURRENT_SOURCE_DIR}/dashboard)
file(GLOB dashboard_files ${dashboard_directory}/*)
set_source_files_properties(dashboard_assets.cpp PROPERTIES
  COMPILE_DEFINITIONS
    "MEMTIDE_DASHBOARD_DIRECTORY=\"${dashboard_directory}\";MEMTIDE_CHART_LIBRARY=\"${MEMTIDE_CHART_LIBRARY}\""
  OBJECT_DEPENDS "${dashboard_files};${MEMTIDE_CHART_LIBRARY}")
