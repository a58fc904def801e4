file(GLOB test_sources CONFIGURE_DEPENDS *_test.cpp)
file(GLOB library_sources CONFIGURE_DEPENDS *.cpp)
list(FILTER library_sources EXCLUDE REGEX "(_test|/main)\\.cpp$")

add_library(simulator STATIC ${library_sources})
target_include_directories(simulator PUBLIC ..)
target_link_libraries(simulator PUBLIC driftless_controller driftless_repair driftless_replication driftless_search)

add_executable(simulate main.cpp)
target_link_libraries(simulate PRIVATE simulator CLI11::CLI11 Threads::Threads)

add_executable(simulator_test ${test_sources})
target_link_libraries(simulator_test PRIVATE simulator GTest::gmock_main)
add_test(NAME simulator_test COMMAND simulator_test)

add_subdirectory(requests)
