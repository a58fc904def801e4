#include "node/document_reservations.h"

#include <gtest/gtest.h>

#include "replication/write_condition.h"

namespace driftless {
namespace {

using std::chrono::seconds;

class DocumentReservationsTest : public testing::Test {
 protected:
  static proto::WriteRequest make_document_write(const std::string& request_id,
                                                 const std::vector<std::string>& ids) {
    proto::WriteRequest request;
    request.set_timeout_ms(10'000);
    request.set_reservation_ms(2000);
    request.mutable_batch()->set_request_id(request_id);
    for (const std::string& id : ids) {
      request.mutable_batch()->add_documents()->set_id(id);
    }
    return request;
  }

  bool admits_document(const std::string& request_id, const std::string& id, Duration elapsed = {}) const {
    return reservations.check_write(make_document_write(request_id, {id}).batch(), kStart + elapsed)
        .has_value();
  }

  static constexpr TimePoint kStart{};
  DocumentReservations reservations;
};

TEST_F(DocumentReservationsTest, keeps_only_skipped_documents_until_the_hold_ends) {
  const auto claim = reservations.reserve_documents(make_document_write("large", {"lease", "nda"}), kStart);
  EXPECT_FALSE(admits_document("small", "nda", seconds(9)));
  reservations.finish_write(claim, std::vector<Version>{kConditionFailedVersion, 7}, kStart + seconds(1));
  EXPECT_TRUE(admits_document("small", "nda"));
  EXPECT_TRUE(admits_document("large", "lease"));
  EXPECT_FALSE(admits_document("small", "lease", seconds(2)));
  EXPECT_TRUE(admits_document("small", "lease", seconds(3)));
}

TEST_F(DocumentReservationsTest, failed_write_releases_only_its_own_reservations) {
  const auto expired = reservations.reserve_documents(make_document_write("first", {"lease"}), kStart);
  const auto claim =
      reservations.reserve_documents(make_document_write("second", {"lease"}), kStart + seconds(10));
  reservations.finish_write(expired, {}, kStart + seconds(11));
  EXPECT_FALSE(admits_document("small", "lease", seconds(11)));
  reservations.finish_write(claim, {}, kStart + seconds(11));
  EXPECT_TRUE(admits_document("small", "lease", seconds(11)));
}

TEST_F(DocumentReservationsTest, delays_the_puts_and_changes_of_the_document) {
  reservations.reserve_documents(make_document_write("large", {"lease"}), kStart);
  proto::WriteBatch puts;
  puts.add_mutations()->set_id("lease");
  EXPECT_TRUE(reservations.check_write(puts, kStart));
  puts.add_mutations()->set_id("lease#3");
  EXPECT_FALSE(reservations.check_write(puts, kStart));
  proto::WriteBatch change;
  change.mutable_filter_change()->mutable_start()->mutable_definition()->set_document_id("lease");
  EXPECT_FALSE(reservations.check_write(change, kStart));
}

}  // namespace
}  // namespace driftless
