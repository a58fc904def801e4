find_package(benchmark REQUIRED)

# Each file <module>/<name>.cpp is one executable, <name>, linked to that module.
file(GLOB sources CONFIGURE_DEPENDS */*.cpp)
foreach(source ${sources})
  cmake_path(GET source STEM name)
  cmake_path(GET source PARENT_PATH directory)
  cmake_path(GET directory FILENAME module)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE driftless_${module} benchmark::benchmark CLI11::CLI11)
endforeach()
target_link_libraries(search_benchmark PRIVATE driftless_benchmark PkgConfig::jemalloc)
target_link_libraries(filter_benchmark PRIVATE driftless_benchmark PkgConfig::jemalloc)
