// A returning member stores the log faster than it applies it.
#include "simulator/scenario.h"

namespace driftless::simulator {
namespace {

class ApplyBacklog : public Scenario {
 protected:
  void run_writes(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      ASSERT_TRUE(write_to("a", fmt::format("write-{}", ++write_count_))) << "write " << write_count_;
      cluster->run_for(milliseconds(20));
    }
  }

  size_t write_count_ = 0;
};

TEST_F(ApplyBacklog, beyond_the_trimmed_log_delays_the_admission) {
  // Each apply has one entry, and the admission permits a lag of about 14.
  start_cluster(
      {.replica = {.max_batch_bytes = 1, .max_admission_lag_bytes = 1000, .min_retained_bytes = 200}});
  get_node("c").kill_process();
  evict_all_but({"a", "b"});
  run_writes(20);
  get_node("c").set_min_apply_delay(milliseconds(100));
  get_node("c").start_process();
  run_writes(150);
  EXPECT_FALSE(is_serving("c"));
  EXPECT_TRUE(get_node("a").get_replica()->has_lagging_candidate());
  wait_for_serving_nodes({"a", "b", "c"});
  EXPECT_FALSE(get_node("a").get_replica()->has_lagging_candidate());
}

}  // namespace
}  // namespace driftless::simulator
