# `cmake --install build` installs under a prefix, and `cpack --config build/CPackConfig.cmake` builds the
# Debian package. docs/operations.md lists the files.
set(packaging_directory ${PROJECT_SOURCE_DIR}/packaging)

install(TARGETS driftless DESTINATION bin)
install(FILES README.md DESTINATION share/doc/driftless)
install(DIRECTORY docs DESTINATION share/doc/driftless)
install(FILES ${packaging_directory}/prometheus/alerts.yml DESTINATION share/driftless)
install(DIRECTORY ${packaging_directory}/config/ DESTINATION share/driftless/examples)
install(FILES ${packaging_directory}/systemd/driftless.conf DESTINATION lib/sysusers.d)
foreach(role controller gateway node)
  configure_file(${packaging_directory}/systemd/role.service.in driftless-${role}.service @ONLY)
  install(FILES ${PROJECT_BINARY_DIR}/driftless-${role}.service DESTINATION lib/systemd/system)
endforeach()

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Driftless developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Exact semantic search that detects and repairs embedding drift")
set(CPACK_PACKAGE_DESCRIPTION "Nodes, gateways, controllers and the command line client, in one binary.")
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_SOURCE_DIR}/dist)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers | systemd-sysusers")
# Only `cluster up` and the controllers' machines need etcd.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS etcd-server)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${packaging_directory}/debian/postinst ${packaging_directory}/debian/prerm)
include(CPack)
