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

  static proto::WriteRequest make_put(const std::string& id) {
    proto::WriteRequest request;
    request.set_timeout_ms(10'000);
    request.mutable_batch()->add_mutations()->set_id(id);
    return request;
  }

  bool admits_document(const std::string& request_id, const std::string& id, Duration elapsed = {}) {
    return reservations.admit_write(make_document_write(request_id, {id}), kStart + elapsed).has_value();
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
  proto::WriteRequest puts = make_put("lease");
  EXPECT_TRUE(reservations.admit_write(puts, kStart));
  puts.mutable_batch()->add_mutations()->set_id("lease#3");
  EXPECT_FALSE(reservations.admit_write(puts, kStart));
  proto::WriteRequest change;
  change.mutable_batch()->mutable_filter_change()->mutable_start()->mutable_definition()->set_document_id(
      "lease");
  EXPECT_FALSE(reservations.admit_write(change, kStart));
}

TEST_F(DocumentReservationsTest, admits_waiting_puts_first_and_then_reservations_in_order) {
  const auto claim = reservations.reserve_documents(make_document_write("first", {"lease"}), kStart);
  EXPECT_FALSE(admits_document("second", "lease"));
  EXPECT_FALSE(admits_document("third", "lease"));
  EXPECT_FALSE(reservations.admit_write(make_put("lease#0"), kStart));
  EXPECT_FALSE(reservations.admit_write(make_put("lease#1"), kStart));
  EXPECT_TRUE(admits_document("first", "lease"));
  reservations.finish_write(claim, std::vector<Version>{7}, kStart);
  EXPECT_TRUE(admits_document("unrelated", "nda"));
  for (const char* id : {"lease#1", "lease#0"}) {
    EXPECT_FALSE(admits_document("second", "lease"));
    EXPECT_TRUE(reservations.admit_write(make_put(id), kStart));
  }
  EXPECT_FALSE(admits_document("third", "lease"));
  EXPECT_TRUE(admits_document("second", "lease"));
  const auto second_claim = reservations.reserve_documents(make_document_write("second", {"lease"}), kStart);
  reservations.finish_write(second_claim, {}, kStart);
  EXPECT_FALSE(admits_document("third", "lease"));
  EXPECT_TRUE(admits_document("second", "lease"));
  reservations.finish_write(second_claim, std::vector<Version>{8}, kStart);
  EXPECT_FALSE(admits_document("fourth", "lease"));
  EXPECT_TRUE(admits_document("third", "lease"));
}

TEST_F(DocumentReservationsTest, write_without_reservation_releases_the_documents_of_its_request) {
  proto::WriteRequest request = make_document_write("large", {"lease"});
  const auto claim = reservations.reserve_documents(request, kStart);
  reservations.finish_write(claim, std::vector<Version>{kConditionFailedVersion}, kStart);
  request.set_reservation_ms(0);
  EXPECT_FALSE(reservations.admit_write(make_put("lease#0"), kStart));
  EXPECT_TRUE(reservations.admit_write(request, kStart));
  reservations.reserve_documents(request, kStart);
  EXPECT_TRUE(reservations.admit_write(make_put("lease#0"), kStart));
}

TEST_F(DocumentReservationsTest, holder_overtakes_a_write_that_waits_for_it_but_no_put) {
  for (const uint32_t reservation_ms : {0, 2000}) {
    reservations = {};
    reservations.reserve_documents(make_document_write("holder", {"lease"}), kStart);
    const auto claim = reservations.reserve_documents(make_document_write("first", {"nda"}), kStart);
    proto::WriteRequest waiter = make_document_write("waiter", {"lease", "nda"});
    waiter.set_reservation_ms(reservation_ms);
    EXPECT_FALSE(reservations.admit_write(waiter, kStart));
    EXPECT_FALSE(reservations.admit_write(make_put("nda#0"), kStart));
    reservations.finish_write(claim, std::vector<Version>{7}, kStart);
    EXPECT_FALSE(admits_document("holder", "nda"));
    EXPECT_TRUE(reservations.admit_write(make_put("nda#0"), kStart));
    EXPECT_FALSE(admits_document("other", "nda"));
    EXPECT_TRUE(admits_document("holder", "nda"));
  }
}

TEST_F(DocumentReservationsTest, batches_of_one_request_have_separate_positions) {
  const auto claim = reservations.reserve_documents(make_document_write("first", {"lease"}), kStart);
  EXPECT_FALSE(admits_document("second", "lease"));
  EXPECT_TRUE(admits_document("second", "nda"));
  reservations.finish_write(reservations.reserve_documents(make_document_write("second", {"nda"}), kStart),
                            std::vector<Version>{7}, kStart);
  reservations.finish_write(claim, std::vector<Version>{8}, kStart);
  EXPECT_FALSE(admits_document("third", "lease"));
}

TEST_F(DocumentReservationsTest, write_loses_its_position_at_its_timeout) {
  const auto claim = reservations.reserve_documents(make_document_write("first", {"lease"}), kStart);
  proto::WriteRequest put = make_put("lease#0");
  put.set_timeout_ms(1000);
  EXPECT_FALSE(reservations.admit_write(put, kStart));
  reservations.finish_write(claim, std::vector<Version>{7}, kStart);
  EXPECT_TRUE(admits_document("second", "lease", seconds(1)));
}

TEST_F(DocumentReservationsTest, write_that_is_not_repeated_loses_its_position) {
  const auto claim = reservations.reserve_documents(make_document_write("first", {"lease"}), kStart);
  EXPECT_FALSE(reservations.admit_write(make_put("lease#0"), kStart));
  reservations.finish_write(claim, std::vector<Version>{7}, kStart);
  EXPECT_FALSE(admits_document("second", "lease", seconds(1)));
  EXPECT_TRUE(admits_document("second", "lease", seconds(2)));
}

}  // namespace
}  // namespace driftless
