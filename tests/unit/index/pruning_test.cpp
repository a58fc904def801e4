// Property: a search through layouts returns exactly what the reference returns.
#include <gtest/gtest.h>

#include <thread>

#include "index/dense/code_column.h"
#include "index/dense/layout/dense_layout.h"
#include "index/scan_engine.h"
#include "unit/index/reference_index.h"

namespace driftless {
namespace {

enum class Distribution {
  kClustered,    // Like real codes: near a few centers, with a decaying spectrum.
  kIsotropic,    // No bound works.
  kTied,         // Few distinct distances.
  kLowRank,      // The residuals are zero, so the bounds are tight and rounding decides.
  kExtreme,      // Far beyond unit length, where sketches clamp and stored norms saturate.
  kMixedNorms,   // From the zero vector to the longest.
  kFewDistinct,  // Long duplicate lists.
  kHeavyTailed,  // Near one center, with outliers that exceed the packed levels and a query's bytes.
  kCount,
};

class CodeGenerator {
 public:
  CodeGenerator(Distribution distribution, uint64_t seed) : distribution_(distribution), random_(seed) {
    std::ranges::generate(centers_, [&] { return generate_uniform_code(random_, 18); });
  }

  EncodedVector generate_vector() { return encode_code(generate_code()); }

  Code generate_code() {
    switch (distribution_) {
      case Distribution::kClustered:
        return add_noise(centers_[random_() % centers_.size()],
                         [](size_t dimension) { return 40 / (2 + dimension); });
      case Distribution::kIsotropic:
        return generate_uniform_code(random_, 19);
      case Distribution::kTied:
        return add_noise(centers_[0], [](size_t dimension) { return dimension % 24 == 0 ? 1 : 0; });
      case Distribution::kLowRank:
        return add_noise({}, [](size_t dimension) { return dimension < 3 ? 12 : 0; });
      case Distribution::kExtreme:
        return add_noise({}, [](size_t dimension) { return dimension % 2 == 0 ? 5000 : 0; });
      case Distribution::kMixedNorms:
        return generate_uniform_code(random_, (1 << random_() % 8) - 1);
      case Distribution::kHeavyTailed:
        return add_noise(centers_[0],
                         [this](size_t dimension) { return random_() % 200 == 0 ? 110 : 1 + dimension % 3; });
      default:
        return centers_[random_() % centers_.size()];
    }
  }

 private:
  template <typename GetLimit>
  Code add_noise(Code code, GetLimit get_limit) {
    for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
      const auto limit = static_cast<int>(get_limit(dimension));
      code[dimension] = static_cast<int8_t>(
          std::clamp(code[dimension] + std::uniform_int_distribution(-limit, limit)(random_), -127, 127));
    }
    return code;
  }

  Distribution distribution_;
  std::mt19937_64 random_;
  std::array<Code, 12> centers_;
};

ShardIndexOptions make_options(InstructionSet instruction_set) {
  return {.segment_capacity = 256,
          .min_pruned_row_count = 0,
          .min_layout_row_count = 40,
          .max_layout_row_count = 1000,
          .cluster_row_count = 350,
          .defers_layouts_during_load = false,
          .instruction_set = instruction_set};
}

class PruningTest : public testing::TestWithParam<std::tuple<InstructionSet, int>> {};

TEST_P(PruningTest, never_drops_a_true_result) {
  const auto [instruction_set, seed] = GetParam();
  std::mt19937_64 random(seed);
  CodeGenerator generator(static_cast<Distribution>(seed % to_underlying(Distribution::kCount)), seed);
  MirroredIndex mirrored(make_options(instruction_set));
  ScanEngine engine({.instruction_set = instruction_set, .falls_back_to_exhaustive_scan = false});
  ScanEngine parallel_engine({.thread_count = 2, .instruction_set = instruction_set});
  // Layouts are split, merged, built across writes, left with dropped segments, and rebuilt.
  for (const auto& [put_count, erase_count, step_count] :
       {std::tuple(1500, 0, 1000), std::tuple(100, 100, 3), std::tuple(150, 200, 1000),
        std::tuple(20, 900, 2), std::tuple(0, 0, 1000)}) {
    const auto generate_id = [&] { return std::to_string(random() % 3000); };
    for (int put = 0; put < put_count; ++put) {
      mirrored.put(generate_id(), generator.generate_vector(),
                   fmt::format(R"({{"part":{},"rare":{}}})", random() % 4, random() % 50), random() % 3);
    }
    for (int erase = 0; erase < erase_count; ++erase) {
      mirrored.erase(generate_id());
    }
    mirrored.index.publish();
    for (int step = 0; step < step_count && mirrored.index.run_maintenance_step(); ++step) {
    }

    const IndexSnapshotPointer snapshot = mirrored.index.get_snapshot();
    ASSERT_FALSE(snapshot->get_layouts().empty());
    for (const size_t batch_size : {1, 1, 1, 3, 3, 3, 18}) {
      std::vector<IndexQuery> queries(batch_size);
      std::ranges::generate(queries, [&] {
        return generate_mixed_query(generator.generate_vector(), mirrored.reference, random);
      });
      const ScanResult result = engine.search({snapshot}, queries);
      ASSERT_EQ(parallel_engine.search({snapshot}, queries).value(), result.value());
      for (size_t index = 0; index < queries.size(); ++index) {
        ASSERT_EQ(result.value()[index], search_reference(mirrored.reference, queries[index]));
      }
    }
  }
  engine.stop();
  EXPECT_GT(engine.get_statistics().covered_pair_count, 0);
}

INSTANTIATE_TEST_SUITE_P(AllDistributions, PruningTest,
                         testing::Combine(testing::ValuesIn(get_supported_instruction_sets()),
                                          testing::Range(0, to_underlying(Distribution::kCount))));

// The sharpest test of the bounds: every pair has to survive a limit of exactly its own distance.
TEST_P(PruningTest, keeps_a_row_at_exactly_the_maximum_distance) {
  const auto [instruction_set, seed] = GetParam();
  const Kernels& kernels = get_kernels(instruction_set);
  CodeGenerator generator(static_cast<Distribution>(seed % to_underlying(Distribution::kCount)), seed);
  MirroredIndex mirrored(make_options(instruction_set));
  for (int row = 0; row < 200; ++row) {
    mirrored.put(std::to_string(row), generator.generate_vector());
  }
  mirrored.finish_maintenance();
  const IndexSnapshotPointer snapshot = mirrored.index.get_snapshot();
  const Cluster& cluster = get_dense_layout(snapshot->get_layouts().at(0).layout).clusters.at(0);

  std::vector<Code> queries(kLaneCount);
  std::ranges::generate(queries, [&] { return generator.generate_code(); });
  queries[0] = {};
  queries[1].fill(-127);
  const auto owned_workspace = std::make_unique<FilterWorkspace>();
  FilterWorkspace& workspace = *owned_workspace;
  for (const Code& query : queries) {
    workspace.queries.add_code(add_bias(query), compute_squared_norm(query));
  }
  const SketchChunk& chunk = cluster.chunks.at(0);
  for (uint32_t row = 0; row < chunk.get_row_count(); ++row) {
    const uint32_t tag = chunk.get_tags()[row / kLaneCount][row % kLaneCount];
    auto entry = std::bit_cast<LayoutEntry>(tag);
    entry = entry.is_duplicate_list() ? cluster.duplicate_lists[entry.get_list_index()].front() : entry;
    const Code code = remove_bias(get_codes(snapshot->get_segments().at(0)).get_code(entry.get_row()));
    std::ranges::transform(queries, workspace.queries.max_distances.begin(),
                           [&](const Code& query) { return compute_distance(query, code); });
    kernels.sketch_first_stages(*cluster.axes, workspace.queries);
    kernels.filter_chunk(*cluster.axes, chunk, {cluster.axes, &chunk}, workspace);
    ASSERT_EQ(std::ranges::count(std::span(workspace.candidate_tags).first(workspace.candidate_count), tag),
              kLaneCount)
        << "row=" << row;
  }
}

TEST(LayoutTest, rules_out_most_rows_of_clustered_data) {
  CodeGenerator generator(Distribution::kClustered, 1);
  MirroredIndex mirrored({.min_pruned_row_count = 0, .defers_layouts_during_load = false});
  for (int row = 0; row < 10'000; ++row) {
    mirrored.put(std::to_string(row), generator.generate_vector(), fmt::format(R"({{"half":{}}})", row % 2));
  }
  mirrored.finish_maintenance();
  std::vector<IndexQuery> queries(20);
  std::ranges::generate(queries, [&] {
    return IndexQuery{generator.generate_vector(), 10, make_filter(R"({"half":["1"]})")};
  });
  ScanEngine engine({});
  EXPECT_EQ(engine.search({mirrored.index.get_snapshot()}, queries).value()[0],
            search_reference(mirrored.reference, queries[0]));
  engine.stop();
  const ScanStatistics statistics = engine.get_statistics();
  EXPECT_EQ(statistics.covered_pair_count, 20 * 10'000);
  EXPECT_LT(statistics.candidate_count, statistics.covered_pair_count / 50);
}

TEST(LayoutTest, searches_more_queries_than_one_kernel_call_takes) {
  CodeGenerator generator(Distribution::kClustered, 1);
  MirroredIndex mirrored({.min_pruned_row_count = 0, .defers_layouts_during_load = false});
  for (int row = 0; row < 3000; ++row) {
    mirrored.put(std::to_string(row), generator.generate_vector());
  }
  mirrored.finish_maintenance();
  std::vector<IndexQuery> queries(2 * kMaxBatchSize + 20);
  std::ranges::generate(queries, [&] { return IndexQuery{generator.generate_vector()}; });
  // With these, most pairs pass all stages, which fills the lists.
  for (IndexQuery& query : std::span(queries).first(queries.size() / 2 - 16)) {
    query.k = 400;
  }
  ScanEngine engine({.falls_back_to_exhaustive_scan = false});
  const std::vector<IndexHits> hits = engine.search({mirrored.index.get_snapshot()}, queries).value();
  for (size_t index = 0; index < queries.size(); index += 7) {
    ASSERT_EQ(hits[index], search_reference(mirrored.reference, queries[index])) << "index=" << index;
  }
  engine.stop();
  EXPECT_EQ(engine.get_statistics().covered_pair_count, queries.size() * 3000);
}

TEST(LayoutTest, scans_exhaustively_while_most_bounds_fail) {
  constexpr size_t kRowCount = 5000;
  CodeGenerator generator(Distribution::kIsotropic, 1);
  MirroredIndex mirrored({.min_pruned_row_count = 0, .defers_layouts_during_load = false});
  for (size_t row = 0; row < kRowCount; ++row) {
    mirrored.put(std::to_string(row), generator.generate_vector());
  }
  mirrored.finish_maintenance();
  ScanEngine engine({});
  // Of 200 queries, one in far_period is random. The others equal a row.
  const auto count_exhaustive_searches = [&](size_t far_period) {
    std::vector<IndexQuery> queries;
    queries.reserve(200);
    for (size_t index = 0; index < 200; ++index) {
      queries.push_back({index % far_period == 0 ? generator.generate_vector()
                                                 : mirrored.reference[std::to_string(index)].vector,
                         1});
    }
    const uint64_t earlier_count = engine.get_statistics().scanned_pair_count;
    EXPECT_EQ(engine.search({mirrored.index.get_snapshot()}, queries).value().back(),
              search_reference(mirrored.reference, queries.back()));
    return (engine.get_statistics().scanned_pair_count - earlier_count) / kRowCount;
  };
  EXPECT_EQ(count_exhaustive_searches(6), 0);
  EXPECT_GT(count_exhaustive_searches(1), 150);
  EXPECT_LT(count_exhaustive_searches(200), 150);
  EXPECT_EQ(count_exhaustive_searches(200), 0);
}

TEST(LayoutTest, is_rebuilt_after_a_bit_flips_in_a_sketch) {
  CodeGenerator generator(Distribution::kClustered, 1);
  MirroredIndex mirrored(make_options(InstructionSet::kPortable));
  for (int row = 0; row < 900; ++row) {
    mirrored.put(std::to_string(row), generator.generate_vector());
  }
  const auto get_layout_after_maintenance = [&] {
    for (int poll = 0; poll < 5; ++poll) {
      std::this_thread::sleep_for(std::chrono::milliseconds(60));  // Each poll checks one cluster.
      mirrored.finish_maintenance();
    }
    return mirrored.index.get_snapshot()->get_layouts().at(0).layout;
  };
  const LayoutPointer original = get_layout_after_maintenance();
  EXPECT_EQ(get_layout_after_maintenance(), original);
  get_dense_layout(original).storage->lines[20][0] ^= 1;
  const LayoutPointer rebuilt = get_layout_after_maintenance();
  EXPECT_NE(rebuilt, original);
  EXPECT_EQ(rebuilt->row_count, 900);
}

TEST(LayoutTest, is_built_once_a_load_has_ended) {
  MirroredIndex mirrored({.min_pruned_row_count = 0, .min_layout_row_count = 100});
  std::mt19937_64 random(1);
  for (int row = 0; row < 500; ++row) {
    mirrored.put(std::to_string(row), generate_uniform_vector(random));
  }
  mirrored.index.publish();
  const TimePoint deadline = Clock::now() + std::chrono::seconds(30);
  while (!mirrored.index.run_maintenance_step() && Clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  mirrored.finish_maintenance();
  EXPECT_EQ(mirrored.index.get_snapshot()->get_layouts().size(), 1);
}

}  // namespace
}  // namespace driftless
