file(GLOB_RECURSE library_sources CONFIGURE_DEPENDS *.cpp)
list(FILTER library_sources EXCLUDE REGEX "(_test|/main)\\.cpp$")

add_library(latency_simulator STATIC ${library_sources})
target_include_directories(latency_simulator PUBLIC ..)
target_link_libraries(latency_simulator PUBLIC driftless_search driftless_controller driftless_benchmark)

add_executable(simulate_latency main.cpp)
target_link_libraries(simulate_latency PRIVATE latency_simulator CLI11::CLI11)
if(NOT DRIFTLESS_SANITIZERS)
  target_link_libraries(simulate_latency PRIVATE PkgConfig::jemalloc)
endif()

add_executable(latency_simulator_test scenario_test.cpp)
target_link_libraries(latency_simulator_test PRIVATE latency_simulator GTest::gmock_main)
# A scenario uses one core, so the tests run in six processes.
foreach(part RANGE 5)
  add_test(NAME latency_simulator_test_${part} COMMAND latency_simulator_test)
  set_tests_properties(latency_simulator_test_${part} PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=6;GTEST_SHARD_INDEX=${part}")
endforeach()
