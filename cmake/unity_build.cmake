# Most of a source file's compile time goes into headers, so each directory is one translation unit.
# A file with compile options of its own stays separate. journal/build-time.md has the measurements.
set(separate_sources
    # These define macros for the headers that they include.
    src/common/files/gzip_decoder.cpp src/common/hash.cpp src/common/value_digest.cpp
    src/ingest/pdf/stream_checksums.cpp src/storage/tables/synced_prefix.cpp
    # tests/rolling_upgrade replaces their objects.
    src/common/release.cpp src/replication/batch_compression.cpp src/storage/shard/decoded_entry.cpp)

# Applies to the targets of the CMake directory and of those below it.
function(group_sources_by_directory directory)
  get_directory_property(targets DIRECTORY ${directory} BUILDSYSTEM_TARGETS)
  list(REMOVE_ITEM targets driftless_proto fuzzers)
  foreach(target ${targets})
    set_target_properties(${target} PROPERTIES UNITY_BUILD_MODE GROUP)
    if(CMAKE_UNITY_BUILD AND CMAKE_CXX_COMPILER_ID STREQUAL GNU)
      # GCC takes an included source file for a header, and warns of each coroutine frame that holds a lambda.
      set_property(TARGET ${target} APPEND PROPERTY COMPILE_OPTIONS -Wno-subobject-linkage)
    endif()
    get_target_property(sources ${target} SOURCES)
    foreach(source ${sources})
      cmake_path(ABSOLUTE_PATH source BASE_DIRECTORY ${directory})
      cmake_path(RELATIVE_PATH source BASE_DIRECTORY ${PROJECT_SOURCE_DIR} OUTPUT_VARIABLE path)
      # The size of a translation unit changes what GCC inlines into the scan's loops.
      if(NOT path IN_LIST separate_sources AND NOT path MATCHES "^src/index/cells/")
        cmake_path(GET path PARENT_PATH group)
        string(MAKE_C_IDENTIFIER "${group}" group)
        set_source_files_properties(${source} DIRECTORY ${directory} PROPERTIES UNITY_GROUP "${group}")
      endif()
    endforeach()
  endforeach()
  get_directory_property(subdirectories DIRECTORY ${directory} SUBDIRECTORIES)
  foreach(subdirectory ${subdirectories})
    group_sources_by_directory(${subdirectory})
  endforeach()
endfunction()

set_target_properties(driftless_proto PROPERTIES UNITY_BUILD OFF)
group_sources_by_directory(${PROJECT_SOURCE_DIR})
