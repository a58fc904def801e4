#include "common/unknown_fields.h"

#include <gtest/gtest.h>

#include "proto/control.pb.h"
#include "proto/search.pb.h"

namespace driftless {
namespace {

constexpr int kUnknownFieldNumber = 9999;

void add_unknown_field(google::protobuf::Message& message) {
  message.GetReflection()->MutableUnknownFields(&message)->AddVarint(kUnknownFieldNumber, 1);
}

TEST(UnknownFields, are_found_in_each_kind_of_nested_field) {
  proto::ScanResponse known;
  for (int index = 0; index < 2; ++index) {
    proto::QueryReply& reply = *known.add_replies();
    reply.add_hits();
    reply.add_hits();
    reply.add_excluded()->set_reason(proto::EXCLUSION_DRIFTED);
    reply.mutable_threshold();
  }
  EXPECT_TRUE(check_fields_known(known));
  const auto check_changed_reply = [&](auto change_reply) {
    proto::ScanResponse response = known;
    change_reply(*response.mutable_replies(1));
    return check_fields_known(response);
  };
  EXPECT_FALSE(check_changed_reply([](auto& reply) { add_unknown_field(reply); }));
  EXPECT_FALSE(check_changed_reply([](auto& reply) { add_unknown_field(*reply.mutable_hits(1)); }));
  EXPECT_FALSE(check_changed_reply([](auto& reply) { add_unknown_field(*reply.mutable_threshold()); }));
  EXPECT_FALSE(check_changed_reply(
      [](auto& reply) { reply.mutable_excluded(0)->set_reason(static_cast<proto::ExclusionReason>(99)); }));
}

TEST(UnknownFields, are_found_in_the_values_of_a_map) {
  proto::ViewUpdate update;
  (*update.mutable_commits())[1].set_epoch(1);
  EXPECT_TRUE(check_fields_known(update));
  add_unknown_field((*update.mutable_commits())[2]);
  EXPECT_FALSE(check_fields_known(update));
}

}  // namespace
}  // namespace driftless
