memtide_add_library(admin
  SOURCES
    admin_server.cpp
    control/authorization.cpp
    control/commands.cpp
    dashboard_assets.cpp
    fleet/fleet_client.cpp
    fleet/fleet_proxy.cpp
    fleet/fleet_summary.cpp
    fleet/member_json.cpp
    json_parser.cpp
    metrics.cpp
    reports.cpp
    state_file.cpp
    usage/history.cpp
    usage/usage_history.cpp
    usage/usage_recorder.cpp
  DEPENDS memtide_config memtide_handover memtide_http memtide_cluster_tracker nlohmann_json::nlohmann_json OpenSSL::Crypto
          prometheus-cpp::core)
target_compile_definitions(memtide_admin PRIVATE MEMTIDE_VERSION="${PROJECT_VERSION}")

find_file(MEMTIDE_CHART_LIBRARY chart.min.js PATHS /usr/share/javascript/chart.js REQUIRED
  DOC "Chart.js 3, from the Debian package libjs-chart.js")
find_path(MEMTIDE_PREACT_PARENT preact/src/preact.js PATHS /usr/share/nodejs REQUIRED
  DOC "The directory that has Preact 8, from the Debian package node-preact")
find_program(MEMTIDE_ESBUILD esbuild REQUIRED)
set(dashboard_directory ${CMAKE_CURRENT_SOURCE_DIR}/dashboard)
set(dashboard_bundle ${CMAKE_CURRENT_BINARY_DIR}/dashboard.js)
file(GLOB dashboard_files CONFIGURE_DEPENDS ${dashboard_directory}/*)
add_custom_command(OUTPUT ${dashboard_bundle}
  COMMAND ${MEMTIDE_ESBUILD} ${dashboard_directory}/dashboard.jsx --bundle --jsx-factory=h --target=es2022
          --alias:preact=${MEMTIDE_PREACT_PARENT}/preact/src/preact.js --log-level=warning --outfile=${dashboard_bundle}
  DEPENDS ${dashboard_files})
set_property(SOURCE dashboard_assets.cpp PROPERTY COMPILE_DEFINITIONS
  MEMTIDE_DASHBOARD_DIRECTORY="${dashboard_directory}" MEMTIDE_DASHBOARD_BUNDLE="${dashboard_bundle}"
  MEMTIDE_CHART_LIBRARY="${MEMTIDE_CHART_LIBRARY}")
set_property(SOURCE dashboard_assets.cpp PROPERTY OBJECT_DEPENDS
  ${dashboard_files} ${dashboard_bundle} ${MEMTIDE_CHART_LIBRARY})
