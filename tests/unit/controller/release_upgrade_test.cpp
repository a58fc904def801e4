#include "controller/planning/release_upgrade.h"

#include <gmock/gmock.h>

namespace driftless {
namespace {

using testing::HasSubstr;

proto::Member make_member(uint32_t min_version, uint32_t max_version) {
  proto::Member member;
  member.mutable_release()->set_name("test");
  member.mutable_release()->set_min_cluster_version(min_version);
  member.mutable_release()->set_max_cluster_version(max_version);
  return member;
}

TEST(ReleaseUpgradeTest, finalizes_the_highest_version_that_all_members_support) {
  ClusterModel model;
  model.members["node-0"].member = make_member(1, 3);
  model.members["node-1"].member = make_member(1, 2);
  model.members["node-0"].sequence = 1;
  EXPECT_THAT(plan_upgrade_finalization(model).error().message, HasSubstr("node-1 has not reported"));
  model.members["node-1"].sequence = 1;
  model.cluster = plan_upgrade_finalization(model).value().written.at(0).cluster();
  EXPECT_EQ(model.cluster.cluster_version(), 2);
  EXPECT_THAT(plan_upgrade_finalization(model).error().message,
              HasSubstr("1 of 2 members do not support cluster version 3 (node-1)"));
}

TEST(ReleaseUpgradeTest, member_with_unknown_release_prevents_finalization) {
  ClusterModel model;
  model.members["node-0"].member = make_member(1, 2);
  model.members["node-1"] = {};
  EXPECT_THAT(plan_upgrade_finalization(model).error().message, HasSubstr("(node-1)"));
}

TEST(ReleaseUpgradeTest, outdated_member_records_do_not_lower_the_version) {
  ClusterModel model;
  model.cluster.set_cluster_version(2);
  model.members["node-0"].member = make_member(1, 1);
  EXPECT_EQ(plan_upgrade_finalization(model).value().get_record_count(), 0);
}

TEST(ReleaseUpgradeTest, admits_only_members_whose_range_has_the_cluster_version) {
  ClusterModel model;
  model.cluster.set_cluster_version(2);
  proto::HeartbeatRequest request;
  *request.mutable_member() = make_member(1, 1);
  EXPECT_THAT(check_member_release(model, request).error().message, HasSubstr("cannot be rolled back"));
  *request.mutable_member() = make_member(3, 4);
  EXPECT_THAT(check_member_release(model, request).error().message, HasSubstr("run an earlier release"));
  request.set_known_cluster_version(3);  // etcd was restored.
  EXPECT_TRUE(check_member_release(model, request));
}

}  // namespace
}  // namespace driftless
