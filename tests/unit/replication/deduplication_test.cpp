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

  bool has_valid_request(std::string_view request_id, uint64_t position) {
    return find_valid_request(*this, request_id, LogPosition{position}).value().has_value();
  }

  std::map<std::string, proto::RequestRecord> records;
};

TEST_F(Deduplication, empty_request_id_is_never_a_retry) {
  records[""].set_position(1);
  EXPECT_FALSE(has_valid_request("", 2));
}

TEST_F(Deduplication, ignores_expired_record_that_is_still_stored) {
  records["x"].set_position(1);
  EXPECT_FALSE(has_valid_request("y", 2));
  EXPECT_TRUE(has_valid_request("x", 1 + kRequestRetentionEntryCount));
  EXPECT_FALSE(has_valid_request("x", 2 + kRequestRetentionEntryCount));
}

}  // namespace
}  // namespace driftless
