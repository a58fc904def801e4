#include "search/scan_codec.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

const std::vector<ScanPlan> kPlans = {{.job = std::make_shared<SearchJob>()}};

std::string encode_example() {
  const QueryReply reply{.hits = {{.id = "a", .text = SharedText("first"), .metadata = SharedText("{}")},
                                  {.id = "b"},
                                  {.id = "c", .text = SharedText("third")}}};
  return encode_scan_response(SpaceId{}, {&reply, 1}, {}, {});
}

TEST(ScanCodecTest, assigns_each_hit_its_own_text_and_metadata) {
  const std::vector<SearchHit> hits =
      decode_scan_response(encode_example(), kPlans).value().replies.at(0).hits;
  ASSERT_EQ(hits.size(), 3);
  EXPECT_EQ(hits[0].text.view(), "first");
  EXPECT_EQ(hits[0].metadata.view(), "{}");
  EXPECT_TRUE(hits[1].text.empty());
  EXPECT_EQ(hits[2].text.view(), "third");
  EXPECT_TRUE(hits[2].metadata.empty());
}

TEST(ScanCodecTest, rejects_sizes_that_differ_from_the_contents) {
  for (const uint32_t text_bytes : {0U, 6U, UINT32_MAX}) {
    proto::ScanResponse response;
    ASSERT_TRUE(response.ParseFromString(encode_example()));
    response.mutable_replies(0)->mutable_hits(0)->set_text_bytes(text_bytes);
    EXPECT_EQ(decode_scan_response(response.SerializeAsString(), kPlans).error().code,
              ErrorCode::kCorruption);
  }
}

}  // namespace
}  // namespace driftless
