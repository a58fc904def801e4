cmake_minimum_required(VERSION 3.25)
project(driftless VERSION 0.1.0 LANGUAGES C CXX)

option(DRIFTLESS_BUILD_TESTS "Build the tests and the micro-benchmarks" OFF)
set(DRIFTLESS_SANITIZERS "" CACHE STRING "Value of -fsanitize, such as address,undefined or thread")

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/modules.cmake)

# A module depends only on modules above it. docs/architecture.md describes each.
add_module(common DEPENDS Boost::json fmt::fmt spdlog::spdlog tl::expected PkgConfig::prometheus
           PkgConfig::xxhash PkgConfig::utf8proc absl::time OpenSSL::Crypto ZLIB::ZLIB absl::flat_hash_map absl::any_invocable Threads::Threads)
add_protocol_module(proto)
add_module(embedding DEPENDS driftless_common Eigen3::Eigen PkgConfig::zstd)
add_module(index DEPENDS driftless_common Eigen3::Eigen)
add_module(replication DEPENDS driftless_common driftless_proto)
add_module(storage DEPENDS driftless_replication PkgConfig::rocksdb PkgConfig::zstd)
add_module(rpc DEPENDS driftless_common driftless_proto OpenSSL::SSL)
add_module(http DEPENDS driftless_rpc Boost::url)
add_module(security DEPENDS driftless_http)
add_module(drift DEPENDS driftless_embedding driftless_rpc)
add_module(metadata DEPENDS driftless_replication driftless_security)
add_module(replica DEPENDS driftless_drift driftless_index driftless_storage driftless_metadata)
add_module(repair DEPENDS driftless_replica)
add_module(node DEPENDS driftless_repair)
add_module(controller DEPENDS driftless_drift driftless_metadata)
add_module(gateway DEPENDS driftless_drift driftless_metadata)
add_module(benchmark DEPENDS driftless_embedding driftless_index driftless_http)
add_module(cli DEPENDS driftless_node driftless_controller driftless_gateway driftless_benchmark CLI11::CLI11)

add_executable(driftless src/main.cpp)
target_link_libraries(driftless PRIVATE driftless_cli)
if(NOT DRIFTLESS_SANITIZERS)
  target_link_libraries(driftless PRIVATE PkgConfig::jemalloc)
endif()

include(cmake/install.cmake)

if(DRIFTLESS_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(bench)
endif()
