# Simulates single sources of the gateway and the node. The headers in stubs/ replace their I/O, and
# simulated_clock.cpp the clock of the process, so this program must link neither module.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
set(simulated_sources gateway/search/group_expansion.cpp gateway/write/write_failures.cpp
                      node/document_reservations.cpp)
list(TRANSFORM simulated_sources PREPEND ${PROJECT_SOURCE_DIR}/src/)

add_executable(request_simulator_test ${sources} ${simulated_sources})
target_include_directories(request_simulator_test BEFORE PRIVATE stubs ../..)
target_link_libraries(request_simulator_test PRIVATE driftless_search driftless_words GTest::gmock_main)
add_test(NAME request_simulator_test COMMAND request_simulator_test)
