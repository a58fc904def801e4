#include "search/floor_check.h"

#include <gmock/gmock.h>

namespace driftless {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

// Unless required_count is given, it stands for a replica that has run a fence.
proto::ReadFloorsResponse make_floors(uint64_t activated_epoch, uint64_t position, uint64_t incarnation = 1,
                                      uint32_t required_count = 1) {
  proto::ReadFloorsResponse response;
  response.mutable_version()->set_activated_epoch(activated_epoch);
  response.mutable_version()->set_position(position);
  response.add_epochs(activated_epoch);
  response.add_epochs(position);
  response.set_incarnation(incarnation);
  response.set_required_count(required_count);
  return response;
}

class FloorCheckTest : public testing::Test {
 protected:
  // Learns the floors of epoch 1 at position 5.
  void SetUp() override {
    ASSERT_EQ(check_.select_floors(now_, make_job()), nullptr);
    check_.receive_floors(now_, check_.poll(now_, true).read.value().read, make_floors(1, 5));
  }

  SearchJob make_job(Duration timeout = 1s) const { return {.deadline = now_ + timeout, .routes = routes_}; }

  SendFloorRead start_search(uint64_t number) {
    SearchJob job = make_job();
    job.epoch_floors = check_.select_floors(now_, job);
    EXPECT_NE(job.epoch_floors, nullptr);
    check_.add_search(now_, SearchId{number}, job);
    return check_.poll(now_, true).read.value();
  }

  FloorActions poll_at_wakeup() {
    now_ = check_.get_wakeup_time();
    return check_.poll(now_, false);
  }

  const RouteTablePointer routes_ = std::make_shared<const RouteTable>(
      RouteTable{.nodes = {{"a", "a"}, {"b", "b"}, {"c", "c"}}, .shards = {{.replica_nodes = {0, 1, 2}}}});
  TimePoint now_{1h};
  FloorCheck check_{LatencyObjective()};
};

TEST_F(FloorCheckTest, read_needs_a_majority_of_incarnations_in_one_epoch) {
  const SendFloorRead read = start_search(1);
  EXPECT_THAT(read.addresses, ElementsAre("a", "b", "c"));
  check_.receive_floors(now_, read.read, make_floors(1, 5, 7, 2));
  check_.receive_floors(now_, read.read, make_floors(1, 5, 7, 2));
  check_.receive_floors(now_, read.read, make_floors(2, 5, 8, 2));
  EXPECT_THAT(check_.poll(now_, false).verdicts, IsEmpty());
  const SendFloorRead later_read = start_search(2);
  check_.receive_floors(now_, later_read.read, make_floors(1, 5, 7, 2));
  check_.receive_floors(now_, later_read.read, make_error(ErrorCode::kUnavailable, "not in sync"));
  check_.receive_floors(now_, later_read.read, make_floors(1, 5, 9, 2));
  EXPECT_THAT(check_.poll(now_, false).verdicts, ElementsAre(std::pair(SearchId{1}, FloorVerdict::kValid),
                                                             std::pair(SearchId{2}, FloorVerdict::kValid)));
  EXPECT_EQ(check_.get_wakeup_time(), TimePoint::max());
}

TEST_F(FloorCheckTest, earlier_read_does_not_confirm_a_search) {
  const SendFloorRead earlier_read = start_search(1);
  const SendFloorRead read = start_search(2);
  check_.receive_floors(now_, earlier_read.read, make_floors(1, 5));
  EXPECT_THAT(check_.poll(now_, false).verdicts, ElementsAre(std::pair(SearchId{1}, FloorVerdict::kValid)));
  check_.receive_floors(now_, read.read, make_floors(1, 6));
  EXPECT_THAT(check_.poll(now_, false).verdicts, ElementsAre(std::pair(SearchId{2}, FloorVerdict::kChanged)));
}

TEST_F(FloorCheckTest, batches_of_a_wide_cluster_share_a_read_for_one_round_trip) {
  const FloorReadId first_read = start_search(1).read;
  now_ += 5ms;
  check_.receive_floors(now_, first_read, make_floors(1, 5));
  auto wide_routes = std::make_shared<RouteTable>(*routes_);
  wide_routes->nodes.resize(96);
  const auto send_batch = [&](uint64_t number) {
    SearchJob job{.deadline = now_ + 1s, .routes = wide_routes};
    job.epoch_floors = check_.select_floors(now_, job);
    check_.add_search(now_, SearchId{number}, job);
    return check_.poll(now_, true).read;
  };
  const TimePoint start_time = now_;
  const FloorReadId second_read = send_batch(2).value().read;
  for (const uint64_t number : {3, 4}) {
    now_ += 2ms;
    EXPECT_FALSE(send_batch(number));
  }
  const FloorReadId shared_read = poll_at_wakeup().read.value().read;
  EXPECT_EQ(now_ - start_time, 5ms);
  check_.receive_floors(now_, second_read, make_floors(1, 5));
  EXPECT_THAT(check_.poll(now_, false).verdicts, ElementsAre(std::pair(SearchId{2}, FloorVerdict::kValid)));
  check_.receive_floors(now_, shared_read, make_floors(1, 5));
  EXPECT_EQ(check_.poll(now_, false).verdicts.size(), 2);
}

TEST_F(FloorCheckTest, unanswered_read_is_retried_and_then_the_search_falls_back_to_fences) {
  const TimePoint start_time = now_;
  start_search(1);
  EXPECT_TRUE(poll_at_wakeup().read);
  EXPECT_EQ(now_ - start_time, 20ms);
  FloorActions actions;
  while (actions.verdicts.empty()) {
    actions = poll_at_wakeup();
  }
  EXPECT_THAT(actions.verdicts, ElementsAre(std::pair(SearchId{1}, FloorVerdict::kUnconfirmed)));
  EXPECT_EQ(now_ - start_time, 200ms);
  EXPECT_EQ(check_.select_floors(now_, make_job()), nullptr);
  now_ += 100ms;
  check_.receive_floors(now_, check_.poll(now_, true).read.value().read, make_floors(1, 5));
  EXPECT_NE(check_.select_floors(now_, make_job()), nullptr);
}

TEST_F(FloorCheckTest, only_a_later_position_or_another_epoch_invalidates_a_search) {
  for (uint64_t number = 0; const auto& [epoch, position, verdict] : {std::tuple(1, 4, FloorVerdict::kValid),
                                                                      {1, 6, FloorVerdict::kChanged},
                                                                      {1, 6, FloorVerdict::kValid},
                                                                      {2, 3, FloorVerdict::kChanged}}) {
    check_.receive_floors(now_, start_search(++number).read, make_floors(epoch, position));
    EXPECT_THAT(check_.poll(now_, false).verdicts, ElementsAre(std::pair(SearchId{number}, verdict)));
  }
  EXPECT_EQ(check_.select_floors(now_, make_job())->epochs(1), 3);
}

TEST_F(FloorCheckTest, changed_search_gets_the_floors_of_the_read_that_was_sent_after_it) {
  const SendFloorRead earlier_read = start_search(1);
  const SendFloorRead read = start_search(2);
  check_.receive_floors(now_, earlier_read.read, make_floors(2, 3));
  EXPECT_EQ(check_.poll(now_, false).confirmed_floors->epochs(1), 3);
  proto::ReadFloorsResponse known_floors = make_floors(1, 5);
  known_floors.clear_epochs();
  check_.receive_floors(now_, read.read, known_floors);
  EXPECT_EQ(check_.poll(now_, false).confirmed_floors->epochs(1), 5);
}

TEST(FloorCheck, a_shard_is_raised_if_it_had_a_floor_that_is_now_higher_or_unknown) {
  proto::ReadFloorsResponse used;
  proto::ReadFloorsResponse confirmed;
  for (const auto& [used_floor, floor] : {std::pair(2, 2), {2, 3}, {2, 1}, {2, 0}, {0, 3}}) {
    used.add_epochs(used_floor);
    confirmed.add_epochs(floor);
  }
  used.add_epochs(2);
  EXPECT_THAT(list_raised_shards(used, &confirmed), ElementsAre(ShardId{1}, ShardId{3}, ShardId{5}));
  EXPECT_EQ(list_raised_shards(used, nullptr).size(), 5);
}

TEST_F(FloorCheckTest, search_whose_deadline_is_near_has_fences_from_the_start) {
  const SendFloorRead read = start_search(1);
  now_ += 10ms;
  check_.receive_floors(now_, read.read, make_floors(1, 5));
  EXPECT_EQ(check_.select_floors(now_, make_job(50ms)), nullptr);
  EXPECT_NE(check_.select_floors(now_, make_job(100ms)), nullptr);
}

}  // namespace
}  // namespace driftless
