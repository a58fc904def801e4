find_package(GTest REQUIRED)
find_library(RAPIDCHECK_LIBRARY rapidcheck REQUIRED)

add_library(test_main STATIC unit/main.cpp)
target_link_libraries(test_main PUBLIC driftless_common GTest::gmock)
# Otherwise RocksDB calls these libraries' copies of templates, whose frames ThreadSanitizer cannot attribute to it.
target_link_options(test_main PUBLIC LINKER:--exclude-libs,libgtest.a LINKER:--exclude-libs,libgmock.a)

# Each directory unit/<module> is one executable, <module>_test, linked to that module.
file(GLOB module_directories CONFIGURE_DEPENDS LIST_DIRECTORIES true unit/*)
list(FILTER module_directories EXCLUDE REGEX "\\.cpp$")
foreach(directory ${module_directories})
  cmake_path(GET directory FILENAME module)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${directory}/*.cpp)
  add_executable(${module}_test ${sources})
  target_include_directories(${module}_test PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(${module}_test PRIVATE driftless_${module} test_main ${RAPIDCHECK_LIBRARY})
  add_test(NAME ${module}_test COMMAND ${module}_test)
endforeach()

# Test programs with their own build rules.
file(GLOB build_files CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(build_file ${build_files})
  cmake_path(GET build_file PARENT_PATH directory)
  add_subdirectory(${directory})
endforeach()

# As in src/embedding/module.cmake: every function that passes a register is inlined into its kernel.
set_source_files_properties(unit/embedding/sorting_network_test.cpp PROPERTIES COMPILE_OPTIONS -Wno-psabi)
set_source_files_properties(unit/migration/legacy_filter_test.cpp unit/migration/wall_conversion_test.cpp
                            PROPERTIES COMPILE_DEFINITIONS
                            RELEASED_WALLS_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/compatibility/walls")
