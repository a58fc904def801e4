#include "replication/batch_compression.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

proto::WriteBatch make_batch() {
  proto::WriteBatch batch;
  for (int index = 0; index < 300; ++index) {
    proto::Mutation& mutation = *batch.add_mutations();
    mutation.set_id(std::to_string(index));
    mutation.set_text(std::string(size_t{7} * index, 'x'));
    mutation.set_metadata(index % 3 == 0 ? "" : R"({"a":1})");
  }
  return batch;
}

TEST(BatchCompressionTest, restores_the_batch_and_reports_its_expanded_size) {
  proto::WriteBatch batch = make_batch();
  const std::string expected = batch.SerializeAsString();
  compress_batch(batch);
  EXPECT_LT(batch.ByteSizeLong(), expected.size() / 4);
  EXPECT_NEAR(get_expanded_payload_size(encode_write_payload(batch)), expected.size(), 1000);
  EXPECT_NEAR(get_expanded_payload_size(encode_write_payload(make_batch())), expected.size(), 10);
  ASSERT_TRUE(expand_batch(batch));
  EXPECT_TRUE(batch.SerializeAsString() == expected);
}

TEST(BatchCompressionTest, rejects_sizes_that_contradict_the_frame) {
  proto::WriteBatch batch = make_batch();
  compress_batch(batch);
  batch.mutable_compressed()->set_field_sizes(0, UINT32_MAX);
  EXPECT_EQ(expand_batch(batch).error().code, ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace driftless
