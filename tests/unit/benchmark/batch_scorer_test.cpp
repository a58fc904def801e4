#include "benchmark/batch_scorer.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "benchmark/random_stream.h"

namespace driftless {
namespace {

class BatchScorerTest : public testing::Test {
 protected:
  int8_t draw_component() { return static_cast<int8_t>(static_cast<int>(random.draw_integer(0, 254)) - 127); }

  Code draw_code() {
    Code code;
    std::ranges::generate(code, [this] { return draw_component(); });
    return code;
  }

  void expect_distances_of_query_scorer(const SpaceScorerPointer& space) const {
    std::vector<int> visit_counts(passages.size());
    BatchScorer(space, queries)
        .visit_distances(passages, [&](size_t index, std::span<const uint32_t> distances) {
          ++visit_counts[index];
          for (size_t query = 0; query < queries.size(); ++query) {
            EXPECT_EQ(distances[query],
                      QueryScorer::create(space, queries[query]).value().compute_distance(passages[index]));
          }
        });
    EXPECT_EQ(visit_counts, std::vector(passages.size(), 1));
  }

  RandomStream random{1, RandomPurpose::kQuery, 0};
  std::vector<EncodedVector> queries;
  std::vector<EncodedVector> passages;
};

TEST_F(BatchScorerTest, equals_the_query_scorer_for_codes) {
  for (int index = 0; index < 50; ++index) {
    queries.emplace_back(view_code_bytes(draw_code()));
    passages.emplace_back(view_code_bytes(draw_code()));
  }
  expect_distances_of_query_scorer(std::make_shared<SpaceScorer>());
}

TEST_F(BatchScorerTest, equals_the_query_scorer_for_cells_and_terms) {
  CellAxes axes{.cell_count = 200, .axis_count = 24};
  std::generate_n(std::back_inserter(axes.axes), axes.cell_count * axes.axis_count,
                  [this] { return draw_code(); });
  for (int index = 0; index < 50; ++index) {
    CellQuery query{draw_code()};
    CellPassage passage{static_cast<uint8_t>(random.draw_integer(0, axes.cell_count - 1))};
    std::generate_n(passage.coordinates.begin(), axes.axis_count, [this] { return draw_component(); });
    for (TermKey key = 0; key < 10; ++key) {
      query.terms.push_back({3 * key + static_cast<TermKey>(random.draw_integer(0, 2)),
                             static_cast<uint8_t>(random.draw_integer(1, 20))});
      passage.terms.push_back(3 * key + random.draw_integer(0, 2));
    }
    queries.push_back(encode_cell_query(query));
    passages.push_back(encode_cell_passage(passage, axes.axis_count));
  }
  expect_distances_of_query_scorer(std::make_shared<SpaceScorer>(std::move(axes)));
}

}  // namespace
}  // namespace driftless
