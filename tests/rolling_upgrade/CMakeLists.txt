# A later release for the tests: the libraries of this one, with the objects that next_release.cpp replaces.
add_executable(driftless_next ${PROJECT_SOURCE_DIR}/src/main.cpp next_release.cpp)
get_target_property(libraries driftless LINK_LIBRARIES)
target_link_libraries(driftless_next PRIVATE ${libraries})
