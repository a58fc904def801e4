#include "index/cells/layout/vector_fingerprint.h"

#include <gtest/gtest.h>

#include "index/cells/layout/cell_layout.h"
#include "index/scan_engine.h"
#include "unit/index/cell_corpus.h"

namespace driftless {
namespace {

TEST(VectorFingerprintTest, bounds_the_size_closely) {
  for (size_t size_bytes = 0; size_bytes < size_t{1} << 20; size_bytes += 1 + size_bytes / 50) {
    const size_t bound = VectorFingerprint::compute(std::string(size_bytes, 0)).get_size_bytes();
    ASSERT_GE(bound, size_bytes);
    ASSERT_LE(bound, size_bytes + 16 + size_bytes / 8);
  }
}

// All vectors have one cell and equal coordinates, so among this many, thousands of pairs have equal short
// parts.
TEST(VectorFingerprintTest, short_parts_serve_the_scrub_and_never_unite_different_vectors) {
  constexpr uint32_t kRowCount = 510'000;
  constexpr uint32_t kCopyCount = 1000;  // Of the vector of row 0.
  const CellCorpus corpus(CellDistribution::kOneCell, 16, 1);
  ShardIndex index(SpaceId{1}, {.defers_layouts_during_load = false});
  index.set_scorer(corpus.get_scorer());
  const auto get_term = [](uint32_t row) { return row < kCopyCount ? 0 : row; };
  const auto encode_vector = [](TermKey term) { return encode_cell_passage({.terms = {term}}, 16); };
  const auto finish_maintenance = [&] {
    index.publish();
    while (index.run_maintenance_step()) {
    }
  };
  // Returns the slot count of all layouts.
  const auto check_rows = [&](uint32_t row_count) {
    for (uint32_t row = 0; row < row_count; row += 101) {
      EXPECT_TRUE(index.holds_row({std::to_string(row), {row}, encode_vector(get_term(row))}));
    }
    EXPECT_FALSE(index.holds_row({"5000", {5000}, encode_cell_passage({}, 16)}));
    const IndexSnapshotPointer snapshot = index.get_snapshot();
    size_t slot_count = 0;
    for (const LayoutView& view : snapshot->get_layouts()) {
      for (const Partition& partition : get_cell_layout(view.layout).partitions) {
        slot_count += partition.ranges.at(0).slot_count;
      }
    }
    return slot_count;
  };
  for (uint32_t row = 0; row < kRowCount; ++row) {
    index.put({std::to_string(row), {row}, encode_vector(get_term(row))});
  }
  finish_maintenance();
  const LayoutPointer large_layout = index.get_snapshot()->get_layouts().at(0).layout;
  const FingerprintArray& fingerprints = get_cell_layout(large_layout).partitions.back().fingerprints;
  ASSERT_NE(fingerprints.short_parts, nullptr);
  EXPECT_EQ(check_rows(kRowCount), kRowCount - kCopyCount + 1);

  // Deleting whole segments causes no compaction, but a rebuild that reads the short parts.
  constexpr uint32_t kKeptRowCount = 5 * Segment::kMaxCapacity;
  for (uint32_t row = kKeptRowCount; row < kRowCount; ++row) {
    index.erase(std::to_string(row));
  }
  finish_maintenance();
  ASSERT_NE(index.get_snapshot()->get_layouts().at(0).layout, large_layout);
  EXPECT_EQ(check_rows(kKeptRowCount), kKeptRowCount - kCopyCount + 1);
  const IndexQuery query{encode_cell_query({.terms = {{0, 10}, {300'000, 20}}}), 2};
  const IndexHits hits = ScanEngine({}).search({index.get_snapshot()}, {query}).value().at(0);
  EXPECT_EQ(hits.at(0).id, "300000");
  EXPECT_EQ(hits.at(1).id, "0");
}

}  // namespace
}  // namespace driftless
