# `cmake --install build` installs under a prefix, and `cpack --config build/CPackConfig.cmake` builds the
# Debian package. docs/operations.md lists the files.
set(packaging_directory ${PROJECT_SOURCE_DIR}/packaging)

install(TARGETS driftless DESTINATION bin)
install(CODE "set(manual_directory share/doc/driftless)" SCRIPT ${CMAKE_CURRENT_LIST_DIR}/install_manual.cmake)
install(FILES ${packaging_directory}/prometheus/alerts.yml ${packaging_directory}/grafana/dashboard.json
        DESTINATION share/driftless)
install(DIRECTORY ${packaging_directory}/config/ DESTINATION share/driftless/examples)
install(FILES ${packaging_directory}/systemd/driftless.conf DESTINATION lib/sysusers.d)
install(SCRIPT ${CMAKE_CURRENT_LIST_DIR}/install_units.cmake)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Driftless developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Exact semantic search that detects and repairs embedding drift")
set(CPACK_PACKAGE_DESCRIPTION "Nodes, gateways, controllers and the command line client, in one binary.")
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_SOURCE_DIR}/dist)
# Otherwise the units would name the staging directory.
set(CPACK_SET_DESTDIR ON)
set(CPACK_INSTALL_PREFIX /usr)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers | systemd-sysusers")
# Only `cluster up` and the controllers' machines need etcd, and only a load of PDF files needs Poppler.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "etcd-server, poppler-data, poppler-utils")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${packaging_directory}/debian/postinst ${packaging_directory}/debian/prerm)
include(CPack)
