// A thread of the idle class can be preempted for a second, so it must not take locks without need.
#include <gtest/gtest.h>

#include <fstream>

#include "support/waiting.h"
#include "unit/repair/test_shard.h"

namespace driftless {
namespace {

// Returns how often the idle workers have gone to sleep.
uint64_t count_idle_worker_waits() {
  uint64_t wait_count = 0;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::ifstream status(task.path() / "status");
    std::string name;
    status >> name >> name;
    for (std::string word; name == "repair-idle" && status >> word;) {
      if (word == "voluntary_ctxt_switches:" && status >> word) {
        wait_count += std::stoull(word);
      }
    }
  }
  return wait_count;
}

TEST(IdleWorkerTest, light_work_does_not_wake_the_idle_workers) {
  constexpr size_t kRestartCount = 20;
  TestShard shard;
  shard.load_passages(300);
  ASSERT_TRUE(wait_until([] { return count_idle_worker_waits() > 0; }));
  const uint64_t initial_wait_count = count_idle_worker_waits();
  for (size_t restart = 0; restart < kRestartCount; ++restart) {
    shard.reopen_replica(0);
    ASSERT_TRUE(shard.wait_until_exact());
  }
  // A worker may still have been on the way to its first wait.
  EXPECT_LT(count_idle_worker_waits() - initial_wait_count, kRestartCount / 2);
}

}  // namespace
}  // namespace driftless
