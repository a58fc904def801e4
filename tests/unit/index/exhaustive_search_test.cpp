// Property: a search of model formats 1 and 2 returns exactly what the reference returns.
#include <gtest/gtest.h>

#include "index/scan_engine.h"
#include "unit/index/reference_index.h"

namespace driftless {
namespace {

enum class Distribution {
  kUniform,
  kTied,         // Few distinct distances.
  kExtreme,      // The greatest possible distances.
  kFewDistinct,  // Many rows with the same code.
};

EncodedVector generate_vector(Distribution distribution, std::mt19937_64& random) {
  Code code{};
  switch (distribution) {
    case Distribution::kUniform:
      return generate_uniform_vector(random);
    case Distribution::kTied:
      code[random() % code.size()] = 1;
      break;
    case Distribution::kExtreme:
      std::ranges::generate(code, [&] { return random() % 2 == 0 ? -127 : 127; });
      break;
    case Distribution::kFewDistinct:
      code.fill(static_cast<int8_t>(random() % 12));
      break;
  }
  return encode_code(code);
}

class ExhaustiveSearchTest : public testing::TestWithParam<Distribution> {};

TEST_P(ExhaustiveSearchTest, equals_the_reference_across_edits_and_compaction) {
  std::mt19937_64 random(to_underlying(GetParam()));
  MirroredIndex mirrored({.segment_capacity = 200});
  ScanEngine engine({.thread_count = 2, .max_queueing_delay = Duration::max()});
  for (const auto& [put_count, erase_count, step_count] :
       {std::tuple(1500, 0, 1000), std::tuple(100, 100, 3), std::tuple(150, 200, 1000),
        std::tuple(20, 900, 2), std::tuple(0, 0, 1000)}) {
    const auto generate_id = [&] { return std::to_string(random() % 3000); };
    for (int put = 0; put < put_count; ++put) {
      mirrored.put(generate_id(), generate_vector(GetParam(), random),
                   fmt::format(R"({{"part":{},"rare":{}}})", random() % 4, random() % 50), random() % 3);
    }
    for (int erase = 0; erase < erase_count; ++erase) {
      mirrored.erase(generate_id());
    }
    mirrored.index.publish();
    for (int step = 0; step < step_count && mirrored.index.run_maintenance_step(); ++step) {
    }

    const IndexSnapshotPointer snapshot = mirrored.index.get_snapshot();
    for (const size_t batch_size : {1, 1, 1, 3, 3, 3, 18}) {
      std::vector<IndexQuery> queries(batch_size);
      std::ranges::generate(queries, [&] {
        return generate_mixed_query(generate_vector(GetParam(), random), mirrored.reference, random);
      });
      const ScanResult result = engine.search({snapshot}, queries);
      for (size_t index = 0; index < queries.size(); ++index) {
        ASSERT_EQ(result.value()[index], search_reference(mirrored.reference, queries[index]));
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(AllDistributions, ExhaustiveSearchTest,
                         testing::Values(Distribution::kUniform, Distribution::kTied, Distribution::kExtreme,
                                         Distribution::kFewDistinct));

TEST(ExhaustiveScanTest, compares_each_accepted_row_once_over_several_steps) {
  constexpr size_t kRowCount = 100'000;
  std::mt19937_64 random(1);
  MirroredIndex mirrored;
  for (size_t row = 0; row < kRowCount; ++row) {
    mirrored.put(std::to_string(row), generate_uniform_vector(random),
                 row / 100 % 4 == 0 ? R"({"part":1})" : R"({"part":2})");
  }
  mirrored.finish_maintenance();
  const std::vector<IndexQuery> queries = {
      {generate_uniform_vector(random)}, {generate_uniform_vector(random), 10, make_filter(R"({"part":2})")}};
  ScanEngine engine({.max_queueing_delay = Duration::max()});
  const std::vector<IndexHits> hits = engine.search({mirrored.index.get_snapshot()}, queries).value();
  EXPECT_EQ(hits[0], search_reference(mirrored.reference, queries[0]));
  EXPECT_EQ(hits[1], search_reference(mirrored.reference, queries[1]));
  engine.stop();
  EXPECT_EQ(engine.get_statistics().scanned_pair_count, kRowCount + kRowCount * 3 / 4);
}

}  // namespace
}  // namespace driftless
