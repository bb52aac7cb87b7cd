# `cmake --install` and the Debian package. Only the package writes to /etc.

include(GNUInstallDirs)

# Package directories get these permissions whatever the umask is.
set(CMAKE_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
  OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)

install(TARGETS memtide memtide-bench memtide-sim COMPONENT runtime)

# The unit holds the program's absolute path, which is known only at installation.
set(service_file ${CMAKE_CURRENT_BINARY_DIR}/memtide.service)
install(CODE "
  string(REGEX REPLACE \".*/_CPack_Packages/.*\" /usr prefix \"\${CMAKE_INSTALL_PREFIX}\")
  set(MEMTIDE_INSTALLED_PROGRAM \"\${prefix}/${CMAKE_INSTALL_BINDIR}/memtide\")
  configure_file(\"${CMAKE_CURRENT_SOURCE_DIR}/memtide.service.in\" \"${service_file}\" @ONLY)"
  COMPONENT runtime)
install(FILES ${service_file} DESTINATION lib/systemd/system COMPONENT runtime)
install(FILES memtide.sysusers DESTINATION lib/sysusers.d RENAME memtide.conf COMPONENT runtime)

set(maintainer "memtide maintainers <maintainers@users.noreply.peer-traded-memory-pool-for-multi-tenant.example>")
string(TIMESTAMP build_date "%a, %d %b %Y %H:%M:%S +0000" UTC)
configure_file(debian/changelog.in changelog @ONLY)

# Installs the file at `path` as `destination`/NAME.gz.
function(install_compressed path destination)
  get_filename_component(name ${path} NAME)
  add_custom_command(OUTPUT ${name}.gz COMMAND gzip -9 --no-name < ${path} > ${name}.gz DEPENDS ${path})
  add_custom_target(compress_${name} ALL DEPENDS ${name}.gz)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${name}.gz DESTINATION ${destination} COMPONENT runtime)
endfunction()
install_compressed(${CMAKE_CURRENT_BINARY_DIR}/changelog ${CMAKE_INSTALL_DOCDIR})
foreach(program memtide memtide-bench memtide-sim)
  install_compressed(${CMAKE_CURRENT_SOURCE_DIR}/${program}.1 ${CMAKE_INSTALL_MANDIR}/man1)
endforeach()

install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ TYPE DOC COMPONENT runtime)
# The installed changelog is in the same directory as the pages that it links to.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/CHANGELOG.md)
file(READ ${PROJECT_SOURCE_DIR}/CHANGELOG.md changelog_text)
string(REPLACE "](docs/" "](" changelog_text "${changelog_text}")
file(WRITE ${CMAKE_CURRENT_BINARY_DIR}/CHANGELOG.md "${changelog_text}")
install(FILES debian/copyright ${CMAKE_CURRENT_BINARY_DIR}/CHANGELOG.md TYPE DOC COMPONENT runtime)
install(FILES /usr/share/doc/libjs-chart.js/copyright TYPE DOC RENAME chart.js-copyright COMPONENT runtime OPTIONAL)
install(FILES /usr/share/doc/node-preact/copyright TYPE DOC RENAME preact-copyright COMPONENT runtime OPTIONAL)
install(FILES /usr/share/doc/libzstd-dev/copyright TYPE DOC RENAME zstd-copyright COMPONENT runtime OPTIONAL)
install(FILES alerts.yml memtide.toml DESTINATION ${CMAKE_INSTALL_DATADIR}/memtide COMPONENT runtime)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/bench/workloads DESTINATION ${CMAKE_INSTALL_DATADIR}/memtide COMPONENT runtime)
install(FILES memtide.toml DESTINATION /etc/memtide COMPONENT configuration EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_GROUPING ALL_COMPONENTS_IN_ONE)
set(CPACK_PACKAGE_CONTACT ${maintainer})
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "memcached-compatible cache fleet that trades idle memory")
set(CPACK_PACKAGE_DESCRIPTION "Tenants that are short on memory borrow idle memory from other servers.
Applications use their ordinary memcached clients.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers | systemd-sysusers")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "gnuplot-nox, memcached, prometheus")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/conffiles debian/postinst debian/postrm debian/prerm)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/)
include(CPack)
