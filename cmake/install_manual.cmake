# Runs during the installation. Copies the manual and the files that it links to, at their paths in the source tree.
get_filename_component(destination "${CMAKE_INSTALL_PREFIX}/${manual_directory}" ABSOLUTE)
foreach(path README.md CHANGELOG.md docs bench/results clients/python/README.md packaging/config
             clients/typescript/README.md clients/typescript/example.ts
             packaging/grafana/dashboard.json packaging/prometheus/alerts.yml src/gateway/assets/openapi.json)
  cmake_path(GET path PARENT_PATH parent_directory)
  file(INSTALL ${CMAKE_CURRENT_LIST_DIR}/../${path} DESTINATION ${destination}/${parent_directory} MESSAGE_NEVER)
endforeach()
