#include "gateway/write/bulk_plan.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

size_t count_document_batches(uint32_t stored_passage_count, bool is_amendment) {
  BulkPlan plan(ShardMap::create_legacy(1));
  for (uint64_t line_number = 0; line_number < 64; ++line_number) {
    proto::DocumentMutation document;
    document.set_id(std::to_string(line_number));
    if (is_amendment) {
      document.mutable_replacement()->add_passages()->set_text("Rent.");
    } else {
      document.mutable_removal();
    }
    document.add_deleted_index_bounds(is_amendment ? 1 : 0);
    document.add_deleted_index_bounds(stored_passage_count);
    add_bulk_document(plan, line_number, std::move(document));
  }
  return plan.batches.front().size();
}

TEST(BulkPlanTest, documents_that_lose_many_passages_share_no_batch) {
  for (const bool is_amendment : {false, true}) {
    EXPECT_EQ(count_document_batches(20'000, is_amendment), 64);
    EXPECT_EQ(count_document_batches(50, is_amendment), 1);
  }
}

}  // namespace
}  // namespace driftless
