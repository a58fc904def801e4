# Each source file is one libFuzzer program. Only scripts/fuzz.sh links them, because that needs Clang.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_custom_target(fuzzers)
foreach(source ${sources})
  cmake_path(GET source STEM name)
  add_executable(${name} EXCLUDE_FROM_ALL ${source})
  target_include_directories(${name} PRIVATE ..)
  target_link_libraries(${name} PRIVATE driftless_gateway driftless_controller driftless_index
                                        driftless_storage GTest::gmock)
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name})
endforeach()

# Coverage of the hash functions guides no fuzzer, and tracing their loops halves the rate of bundle_fuzzer.
if(DRIFTLESS_SANITIZERS MATCHES fuzzer)
  set_source_files_properties(${PROJECT_SOURCE_DIR}/src/common/hash.cpp TARGET_DIRECTORY driftless_common
                              PROPERTIES COMPILE_OPTIONS -fno-sanitize=fuzzer-no-link)
endif()
