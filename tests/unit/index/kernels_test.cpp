#include "index/dense/kernels/kernels.h"

#include <gtest/gtest.h>

#include "unit/index/reference_index.h"

namespace driftless {
namespace {

class KernelTest : public testing::TestWithParam<InstructionSet> {
 protected:
  void expect_exact_matches(const std::vector<Code>& rows, const std::vector<Code>& queries,
                            int32_t max_distance) {
    std::vector<BiasedCode> codes;
    std::vector<int32_t> squared_norms;
    std::vector<QueryPanel> panels((queries.size() + kLaneCount - 1) / kLaneCount);
    std::vector<Lanes<int32_t>> max_distances(panels.size());
    max_distances.back().fill(kNoDistance);
    std::vector<RowMatch> expected;
    for (uint32_t row = 0; row < rows.size(); ++row) {
      codes.push_back(add_bias(rows[row]));
      squared_norms.push_back(compute_squared_norm(rows[row]));
      for (uint32_t query = 0; query < queries.size(); ++query) {
        const auto distance = static_cast<int32_t>(compute_distance(rows[row], queries[query]));
        if (distance <= max_distance) {
          expected.push_back({row, query, distance});
        }
      }
    }
    for (size_t query = 0; query < queries.size(); ++query) {
      panels[query / kLaneCount].set_query(query % kLaneCount, queries[query]);
      max_distances[query / kLaneCount][query % kLaneCount] = max_distance;
    }
    std::vector<RowMatch> actual;
    get_kernels(GetParam())
        .scan_rows({codes.data(), squared_norms.data(), rows.size()}, panels, max_distances.data(), actual);
    std::ranges::sort(actual);
    EXPECT_EQ(actual, expected) << "row_count=" << rows.size() << " query_count=" << queries.size();
  }
};

TEST_P(KernelTest, matches_scalar_distances_for_every_tile_shape) {
  std::mt19937_64 random(1);
  for (const size_t row_count : {1, 3, 8, 9, 21}) {
    for (const size_t query_count : {1, 16, 17, 33, 48, 70}) {
      std::vector<Code> rows(row_count);
      std::vector<Code> queries(query_count);
      std::ranges::generate(rows, [&] { return generate_uniform_code(random); });
      std::ranges::generate(queries, [&] { return generate_uniform_code(random); });
      expect_exact_matches(rows, queries, static_cast<int32_t>(compute_distance(rows[0], queries[0])));
    }
  }
}

TEST_P(KernelTest, does_not_saturate_on_extreme_components) {
  std::vector<Code> queries(3);
  queries[0].fill(127);
  queries[1].fill(-127);
  std::vector<Code> rows = queries;
  rows.emplace_back().fill(-128);
  expect_exact_matches(rows, queries, std::numeric_limits<int32_t>::max());
}

INSTANTIATE_TEST_SUITE_P(AllSupported, KernelTest, testing::ValuesIn(get_supported_instruction_sets()));

TEST(InstructionSetTest, parses_supported_names_only) {
  EXPECT_EQ(parse_instruction_set("auto").value(), get_supported_instruction_sets().back());
  EXPECT_EQ(parse_instruction_set("portable").value(), InstructionSet::kPortable);
  EXPECT_EQ(parse_instruction_set("sse9").error().code, ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace driftless
