add_library(simulator STATIC checker.cpp cluster.cpp controller.cpp disk.cpp network.cpp node.cpp random_run.cpp
                            vectors.cpp)
target_include_directories(simulator PUBLIC ..)
target_link_libraries(simulator PUBLIC driftless_repair driftless_replication)

add_executable(simulate main.cpp)
target_link_libraries(simulate PRIVATE simulator CLI11::CLI11 Threads::Threads)

file(GLOB test_sources CONFIGURE_DEPENDS *_test.cpp)
add_executable(simulator_test ${test_sources})
target_link_libraries(simulator_test PRIVATE simulator GTest::gmock_main)
add_test(NAME simulator_test COMMAND simulator_test)
