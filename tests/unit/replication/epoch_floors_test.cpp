#include "replication/epoch_floors.h"

#include <gmock/gmock.h>

#include "proto/storage.pb.h"

namespace driftless {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

proto::EpochFloors make_floor_update(const std::vector<uint64_t>& epochs) {
  proto::EpochFloors update;
  update.mutable_epochs()->Assign(epochs.begin(), epochs.end());
  return update;
}

LogEntryPointer make_floor_entry(const std::vector<uint64_t>& epochs, size_t missing_byte_count = 0) {
  proto::LogRecord record;
  *record.mutable_epoch_floors() = make_floor_update(epochs);
  auto entry = std::make_shared<proto::LogEntry>();
  entry->set_payload(record.SerializeAsString().substr(0, record.ByteSizeLong() - missing_byte_count));
  return entry;
}

class EpochFloorsTest : public testing::Test {
 protected:
  EpochFloorsTest() {
    configuration_.mutable_activated()->set_epoch(9);
    apply_floor_update(make_floor_update({0, 2, 2, 2}), LogPosition{5}, table_);
  }

  proto::ReadFloorsResponse read_floors(const proto::EpochFloorTable& table, uint64_t known_position,
                                        uint64_t known_epoch = 9) const {
    proto::ReadFloorsRequest request;
    request.mutable_known_version()->set_activated_epoch(known_epoch);
    request.mutable_known_version()->set_position(known_position);
    return answer_floor_read(request, table, configuration_, 1);
  }

  proto::ShardConfiguration configuration_;
  proto::EpochFloorTable table_;
};

TEST_F(EpochFloorsTest, read_has_the_logged_updates_under_a_later_version) {
  auto write = std::make_shared<proto::LogEntry>();
  write->set_payload("x");
  const std::vector<LogEntryPointer> entries{make_floor_entry({0, 3}), write, make_floor_entry({0, 1, 0, 4})};
  const proto::ReadFloorsResponse response =
      read_floors(add_logged_updates(table_, entries, LogPosition{8}).value(), 5);
  EXPECT_THAT(response.epochs(), ElementsAre(9, 3, 2, 4));
  EXPECT_EQ(response.version().position(), 8);
}

TEST_F(EpochFloorsTest, unreadable_update_gives_no_table) {
  EXPECT_FALSE(add_logged_updates(table_, std::vector{make_floor_entry({0, 3}, 1)}, LogPosition{6}));
}

TEST_F(EpochFloorsTest, read_omits_the_floors_only_if_the_known_version_includes_them) {
  EXPECT_THAT(read_floors(table_, 5).epochs(), IsEmpty());
  EXPECT_THAT(read_floors(table_, 8).epochs(), IsEmpty());
  EXPECT_THAT(read_floors(table_, 4).epochs(), ElementsAre(9, 2, 2, 2));
  EXPECT_THAT(read_floors(table_, 8, 7).epochs(), ElementsAre(9, 2, 2, 2));
}

}  // namespace
}  // namespace driftless
