#include "replication/deduplication.h"

#include <gtest/gtest.h>

#include <map>

namespace driftless {
namespace {

class Deduplication : public testing::Test, public RequestStore {
 protected:
  Result<std::optional<proto::RequestRecord>> find_request(std::string_view request_id) override {
    const auto record = records.find(std::string(request_id));
    return record == records.end() ? std::nullopt : std::optional(record->second);
  }

  void put_request(std::string_view request_id, const proto::RequestRecord& record) override {
    records[std::string(request_id)] = record;
  }

  std::string apply_request(std::string_view request_id, uint64_t position) {
    return apply_once(*this, request_id, LogPosition{position},
                      [&]() -> Result<std::string> { return std::to_string(++write_count); })
        .value();
  }

  std::map<std::string, proto::RequestRecord> records;
  int write_count = 0;
};

TEST_F(Deduplication, returns_first_result_to_retry) {
  EXPECT_EQ(apply_request("x", 1), "1");
  EXPECT_EQ(apply_request("y", 2), "2");
  EXPECT_EQ(apply_request("x", 3), "1");
  EXPECT_EQ(write_count, 2);
}

TEST_F(Deduplication, applies_every_write_without_request_id) {
  EXPECT_EQ(apply_request("", 1), "1");
  EXPECT_EQ(apply_request("", 2), "2");
  EXPECT_TRUE(records.empty());
}

TEST_F(Deduplication, ignores_expired_record_that_is_still_stored) {
  apply_request("x", 1);
  EXPECT_FALSE(is_request_expired(records.at("x"), LogPosition{1 + kRequestRetentionEntryCount}));
  EXPECT_EQ(apply_request("x", 1 + kRequestRetentionEntryCount), "1");
  EXPECT_EQ(apply_request("x", 2 + kRequestRetentionEntryCount), "2");
}

TEST_F(Deduplication, does_not_record_failed_write) {
  const auto result = apply_once(*this, "x", LogPosition{1}, []() -> Result<std::string> {
    return make_error(ErrorCode::kSpaceMismatch, "closed");
  });
  EXPECT_EQ(result.error().code, ErrorCode::kSpaceMismatch);
  EXPECT_EQ(apply_request("x", 2), "1");
}

}  // namespace
}  // namespace driftless
