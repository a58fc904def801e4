#include "scoring/space_scorer.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

// Axis a of cell c is half of dimension c + a.
CellAxes make_axes() {
  CellAxes axes{.cell_count = 2, .axis_count = 16, .axes = std::vector<Code>(32)};
  for (size_t index = 0; index < axes.axes.size(); ++index) {
    axes.axes[index][index / 16 + index % 16] = 64;
  }
  return axes;
}

TEST(CellVector, decodes_what_it_encodes) {
  const CellPassage passage{1, {5, -127, 127}, {0, 1, 300, 0xffffffff}};
  CellPassage decoded;
  ASSERT_TRUE(decode_cell_passage(encode_cell_passage(passage, 16), make_axes(), decoded));
  EXPECT_EQ(decoded, passage);
  const CellQuery query{{1, -2}, {{0, 200}, {0xffffffff, 55}}};
  EXPECT_EQ(decode_cell_query(encode_cell_query(query)).value(), query);
}

TEST(CellVector, encodes_keys_as_specified) {
  // 0 gives the bit 1. 5 gives 001 and 10, 70 gives 0000001 and 100000, and 72 gives 1 and 10.
  EXPECT_EQ(encode_passage_terms(std::array<TermKey, 4>{0, 5, 70, 72}, 0).substr(1), "\x19\x30\x18");
  CellPassage decoded;
  for (const std::vector<TermKey>& terms : std::vector<std::vector<TermKey>>{
           {}, {0}, {UINT32_MAX}, {0, UINT32_MAX}, {31, 32, 33, 1 << 20, UINT32_MAX - 1, UINT32_MAX}}) {
    ASSERT_TRUE(decode_cell_passage(encode_passage_terms(terms, 16), make_axes(), decoded));
    EXPECT_EQ(decoded.terms, terms);
  }
}

TEST(CellVector, refuses_malformed_bytes) {
  CellPassage decoded;
  const EncodedVector valid = encode_cell_passage({1, {}, {300}}, 16);
  for (const EncodedVector& bytes :
       {valid.substr(0, 16), valid.substr(0, 18), valid + '\0', encode_cell_passage({2}, 16),
        encode_cell_passage({1, {}, {UINT32_MAX}}, 16) + "\xff\xff\xff\xff\xff"}) {
    EXPECT_FALSE(decode_cell_passage(bytes, make_axes(), decoded));
  }
  for (const CellQuery& query :
       {CellQuery{{}, {{1, 0}}}, CellQuery{{}, {{2, 1}, {2, 1}}}, CellQuery{{}, {{1, 200}, {2, 56}}}}) {
    EXPECT_FALSE(decode_cell_query(encode_cell_query(query)));
  }
  EXPECT_FALSE(decode_cell_query(std::string(130, '\0')));
}

TEST(QueryScorer, adds_the_weights_of_shared_terms_to_the_product_in_the_cell) {
  const auto space = std::make_shared<const SpaceScorer>(make_axes());
  auto scorer = QueryScorer::create(space, encode_cell_query({{100, 41, -21}, {{3, 2}, {9, 5}}})).value();
  // The projections are (50, 21, -10) and (21, -10, 0).
  EXPECT_EQ(scorer.compute_distance(encode_cell_passage({0, {2, 1, 1}, {4, 9}}, 16)), 1'000'000 - 111 - 640);
  EXPECT_EQ(scorer.compute_distance(encode_cell_passage({1, {-2, 1, 1}, {}}, 16)), 1'000'000 + 52);
  EXPECT_GT(space->compute_score(990'000), space->compute_score(990'001));
}

TEST(QueryScorer, gives_the_squared_euclidean_distance_in_formats_1_and_2) {
  const auto space = std::make_shared<const SpaceScorer>();
  auto scorer = QueryScorer::create(space, view_code_bytes(Code{3, 0})).value();
  EXPECT_EQ(scorer.compute_distance(view_code_bytes(Code{0, 4})), 25);
  EXPECT_EQ(space->compute_score(0), 1);
  EXPECT_FALSE(QueryScorer::create(space, "short"));
}

}  // namespace
}  // namespace driftless
