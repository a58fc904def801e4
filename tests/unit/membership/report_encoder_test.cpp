#include "membership/report_encoder.h"

#include <gmock/gmock.h>

namespace driftless {
namespace {

proto::MemberReport make_report(const std::map<uint32_t, uint64_t>& passage_counts) {
  proto::MemberReport report;
  for (const auto& [shard, passage_count] : passage_counts) {
    proto::ReplicaStatus& status = *report.add_replicas();
    status.mutable_log()->set_shard(shard);
    status.set_passage_count(passage_count);
  }
  return report;
}

TEST(ReportEncoderTest, sends_only_changes_after_acknowledgement) {
  ReportEncoder encoder;
  const proto::HeartbeatRequest first = encoder.encode_report(make_report({{0, 5}, {1, 5}, {2, 5}}));
  EXPECT_EQ(first.base_sequence(), 0);
  EXPECT_EQ(first.report().replicas_size(), 3);
  encoder.acknowledge_heartbeat();

  const proto::HeartbeatRequest second = encoder.encode_report(make_report({{0, 5}, {1, 6}}));
  EXPECT_EQ(second.base_sequence(), first.sequence());
  ASSERT_EQ(second.report().replicas_size(), 1);
  EXPECT_EQ(second.report().replicas(0).passage_count(), 6);
  EXPECT_THAT(second.closed_shards(), testing::ElementsAre(2));
}

TEST(ReportEncoderTest, sends_complete_report_after_lost_heartbeat) {
  ReportEncoder encoder;
  encoder.encode_report(make_report({{0, 5}, {1, 5}}));
  encoder.acknowledge_heartbeat();
  encoder.encode_report(make_report({{0, 6}, {1, 5}}));

  const proto::HeartbeatRequest retry = encoder.encode_report(make_report({{0, 6}, {1, 5}}));
  EXPECT_EQ(retry.sequence(), 3);
  EXPECT_EQ(retry.base_sequence(), 0);
  EXPECT_EQ(retry.report().replicas_size(), 2);
}

}  // namespace
}  // namespace driftless
