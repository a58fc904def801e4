#include "gateway/write/legacy_request_ids.h"

#include <gtest/gtest.h>

#include "common/hash.h"

namespace driftless {
namespace {

// The IDs are frozen. Retries of such requests were refused on the data of the real release 0.2.0.
TEST(LegacyRequestIdsTest, documents_have_the_id_of_their_first_group_with_a_valid_line) {
  std::string body;
  for (int index = 0; index < 4200; ++index) {
    body += "{\"id\":\"x\"}\n";
  }
  body += R"({"id":"lease","text":"Draft."})";
  EXPECT_EQ(encode_hex(identify_legacy_documents({.idempotency_key = "key"}, body).request_id),
            "2ef0be824ef75e43e6483f63f37d7ffd");
}

TEST(LegacyRequestIdsTest, line_with_an_invalid_space_is_no_reply) {
  const std::string body = R"({"id":"a","text":"Draft.","metadata":{},"version":3,"shard":1,"space":"ab"})";
  const LegacyRecordKey key =
      identify_legacy_bulk({.idempotency_key = "key"}, ShardMap::create_legacy(1), body);
  EXPECT_EQ(encode_hex(key.request_id), "5ef44d7ccf985965d09e6361f7b4235d");
}

}  // namespace
}  // namespace driftless
