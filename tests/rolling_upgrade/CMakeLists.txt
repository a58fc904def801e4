# Other releases for the tests: the libraries of this one, with the objects that NAME_release.cpp replaces.
get_target_property(libraries driftless LINK_LIBRARIES)
foreach(name next previous)
  add_executable(driftless_${name} ${PROJECT_SOURCE_DIR}/src/main.cpp ${name}_release.cpp)
  target_link_libraries(driftless_${name} PRIVATE ${libraries})
endforeach()
