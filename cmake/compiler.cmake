if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_CXX_COMPILER_LAUNCHER ccache CACHE STRING "Compiler launcher")
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

# -ffp-contract=off: an implicit fused multiply-add would make codes depend on the processor.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -ffp-contract=off)
add_compile_definitions(DRIFTLESS_VERSION="${PROJECT_VERSION}")
add_link_options(-fuse-ld=mold)
# A thin archive refers to its object files instead of copying them.
set(CMAKE_CXX_ARCHIVE_CREATE "<CMAKE_AR> qcT <TARGET> <LINK_FLAGS> <OBJECTS>")
set(CMAKE_CXX_ARCHIVE_APPEND "<CMAKE_AR> qT <TARGET> <LINK_FLAGS> <OBJECTS>")
if(DRIFTLESS_BUILD_TESTS AND CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  # Most of each test program is debug information.
  add_link_options(LINKER:--compress-debug-sections=zlib)
endif()

if(DRIFTLESS_SANITIZERS)
  set(CMAKE_CXX_FLAGS_RELEASE "-O1 -g1 -DNDEBUG")
  add_compile_options(-fsanitize=${DRIFTLESS_SANITIZERS} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${DRIFTLESS_SANITIZERS})
endif()
if(DRIFTLESS_SANITIZERS MATCHES thread)
  include_directories(SYSTEM cmake/thread_sanitizer)
endif()
