#include "search/scan_codec.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "proto/epoch_floor.pb.h"

namespace driftless {
namespace {

const std::vector<ScanPlan> kPlans = {{.job = std::make_shared<SearchJob>()}};

std::string encode_example() {
  const QueryReply reply{.hits = {{.id = "a", .text = SharedText("first"), .metadata = SharedText("{}")},
                                  {.id = "b"},
                                  {.id = "c", .text = SharedText("third")}}};
  return encode_scan_response(SpaceId{}, {{reply}});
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

TEST(ScanCodecTest, a_call_has_the_highest_floor_of_its_searches_unless_one_lacks_it) {
  const auto make_plan = [](const std::vector<uint64_t>& epochs) {
    auto floors = std::make_shared<proto::ReadFloorsResponse>();
    floors->mutable_epochs()->Assign(epochs.begin(), epochs.end());
    return ScanPlan{std::make_shared<SearchJob>(SearchJob{.epoch_floors = floors})};
  };
  const auto encode_floors = [](const std::vector<ScanPlan>& plans) {
    const SendScan call{.shards = std::make_shared<std::vector<ShardId>>(
                            std::vector{ShardId{0}, ShardId{1}, ShardId{2}, ShardId{3}}),
                        .plans = std::make_shared<std::vector<ScanPlan>>(plans)};
    proto::ScanRequest message;
    EXPECT_TRUE(message.ParseFromString(encode_scan_call(call, 1, {})));
    return std::vector(message.epoch_floors().begin(), message.epoch_floors().end());
  };
  EXPECT_THAT(encode_floors({make_plan({2, 5, 0, 7}), make_plan({3, 4, 6})}),
              testing::ElementsAre(3, 5, 0, 0));
  EXPECT_THAT(encode_floors({make_plan({2, 5, 6, 7}), kPlans.front()}), testing::IsEmpty());
}

TEST(ScanCodecTest, a_receiver_gets_every_limit_and_only_the_witnessed_texts) {
  const auto make_plan = [](std::string text, ScanLimits limits) {
    const auto request =
        std::make_shared<SearchRequest>(SearchRequest{.query = std::move(text), .filter = "{}"});
    return ScanPlan{std::make_shared<SearchJob>(SearchJob{.request = request, .vector = "vector"}),
                    std::move(limits)};
  };
  const SendScan call{
      .shards = std::make_shared<std::vector<ShardId>>(),
      .plans = std::make_shared<std::vector<ScanPlan>>(std::vector{
          make_plan("first",
                    {.k = 7, .text_count = 3, .threshold = HitPosition{0, "id"}, .max_document_count = 4}),
          make_plan("second", {.k = 1}), make_plan(std::string(65536, 'a'), {.k = 1})}),
      .witnessed_indexes = {1, 2}};
  proto::ScanRequest message;
  ASSERT_TRUE(message.ParseFromString(encode_scan_plans({}, *call.plans) + encode_scan_call(call, 1, {})));
  const std::vector<DecodedScanQuery> queries = decode_scan_request(message).value();
  ASSERT_EQ(queries.size(), 3);
  const ScanLimits& limits = queries[0].limits;
  EXPECT_EQ(std::tie(limits.k, limits.text_count, limits.max_document_count), std::tuple(7U, 3U, 4U));
  EXPECT_EQ(limits.threshold, (HitPosition{0, "id"}));
  EXPECT_FALSE(queries[1].limits.threshold);
  EXPECT_EQ(queries[2].request.filter, "{}");
  EXPECT_EQ(queries[0].request.query, "");
  EXPECT_EQ(queries[1].request.query, "second");
  EXPECT_EQ(queries[2].request.query, "");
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

TEST(ScanCodecTest, rejects_a_time_that_would_overflow) {
  proto::ScanResponse response;
  response.set_elapsed_us(INT64_MAX);
  EXPECT_EQ(decode_scan_response(response.SerializeAsString(), {}).error().code, ErrorCode::kCorruption);
}

}  // namespace
}  // namespace driftless
