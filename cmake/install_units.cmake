# Runs during the installation, because `cmake --install --prefix` decides the binary's path only then.
get_filename_component(prefix "${CMAKE_INSTALL_PREFIX}/" ABSOLUTE)
foreach(role controller gateway node)
  configure_file(${CMAKE_CURRENT_LIST_DIR}/../packaging/systemd/role.service.in
                 $ENV{DESTDIR}${prefix}/lib/systemd/system/driftless-${role}.service @ONLY)
endforeach()
