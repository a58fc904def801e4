#include <gtest/gtest.h>

#include <thread>

#include "common/concurrency/pacer.h"
#include "placement/shard_map.h"
#include "unit/node/test_cluster.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

std::string make_id_in_shard(std::string id, uint32_t shard) {
  while (ShardMap(2).find_passage_shard(id) != ShardId{shard}) {
    id += '-';
  }
  return id;
}

// Sends more large writes to shard 0 than a pool of node 0 has threads, and then a small write to shard 1.
// Returns true if that one is acknowledged before the first large one is applied.
bool does_small_write_overtake(TestCluster& cluster, const std::string& id_prefix) {
  constexpr size_t kLargeWriteCount = 8;
  const std::string id = make_id_in_shard(id_prefix, 0);
  const std::string large_text(60'000, 'a');
  const proto::WriteRequest small_write = cluster.make_write(1, {{make_id_in_shard(id_prefix, 1), "clause"}});
  std::vector<proto::WriteRequest> large_writes(kLargeWriteCount);
  for (proto::WriteRequest& write : large_writes) {
    write = cluster.make_write(0, {{id, large_text}});
  }
  bool has_overtaken = false;
  {
    // As if searches waited for cores.
    const std::jthread delay_reporter([](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        Pacer::get_instance().record_delay(30ms);
        std::this_thread::sleep_for(5ms);
      }
    });
    Pacer::get_instance().record_delay(30ms);
    for (int bucket_index = 0; bucket_index < 2; ++bucket_index) {
      Pacer::get_instance().wait_for_budget(WorkPriority::kBulkWrite, 24h, Clock::now() + 100ms);
    }
    for (const proto::WriteRequest& write : large_writes) {
      cluster.send(0, write);
    }
    EXPECT_TRUE(cluster.write(small_write));
    has_overtaken = cluster.get_text(0, 0, id) == "";
  }
  EXPECT_TRUE(wait_until([&] { return cluster.get_text(0, 0, id) == large_text; }));
  return has_overtaken;
}

TEST(PacedWritesTest, small_write_overtakes_large_writes_that_wait_for_their_admission) {
  TestCluster cluster(2, 3);
  // The wait for an admission is bounded, so a stall of the machine can spoil an attempt.
  int attempt_count = 0;
  EXPECT_TRUE(
      wait_until([&] { return does_small_write_overtake(cluster, std::to_string(++attempt_count)); }));
}

}  // namespace
}  // namespace driftless
