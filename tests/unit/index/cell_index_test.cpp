// Property: an index of model format 3 returns exactly what the reference returns.
#include <gtest/gtest.h>

#include <thread>

#include "index/cells/cell_column.h"
#include "index/cells/layout/cell_layout.h"
#include "index/scan_engine.h"
#include "index/selection.h"
#include "unit/index/cell_corpus.h"

namespace driftless {

class TermDirectoryTestPeer {
 public:
  // Every term then seems to occur nowhere.
  static void erase_terms(const TermDirectory& directory) {
    std::memset(const_cast<std::byte*>(directory.bytes_.data()), 0, directory.bytes_.size());
  }
};

namespace {

const CellLayoutOptions kSmallLayouts{
    .flush_row_count = 20, .min_warmed_row_count = 100, .partition_tile_count = 20};
const ShardIndexOptions kSmallIndex{.segment_capacity = 512,
                                    .max_layout_row_count = 5000,
                                    .defers_layouts_during_load = false,
                                    .cells = kSmallLayouts};

struct CellIndex : MirroredIndex {
  explicit CellIndex(CellDistribution distribution = CellDistribution::kClustered, uint32_t axis_count = 24,
                     const ShardIndexOptions& options = kSmallIndex, uint32_t cell_count = 7)
      : MirroredIndex(options), corpus(distribution, axis_count, 1, cell_count) {
    index.set_scorer(corpus.get_scorer());
  }

  void put_random_row(const std::string& id) {
    put(id, corpus.generate_passage(), fmt::format(R"({{"part":{},"rare":{}}})", random() % 4, random() % 70),
        random() % 3);
  }

  void load_rows(size_t row_count) {
    for (size_t row = 0; row < row_count; ++row) {
      put_random_row(std::to_string(row));
    }
    finish_maintenance();
  }

  IndexHits search_expected(const IndexQuery& query) const {
    return search_reference(reference, query, corpus.get_scorer());
  }

  void check_queries(ScanEngine& engine, size_t query_count) {
    for (size_t count = 0; count < query_count; ++count) {
      const IndexQuery query =
          generate_mixed_query(corpus.generate_query(), reference, random, corpus.get_scorer());
      ASSERT_EQ(engine.search({index.get_snapshot()}, {query}).value()[0], search_expected(query));
    }
  }

  size_t count_intact_rows() const {
    return std::ranges::count_if(reference, [&](const auto& entry) {
      return index.holds_row({entry.first, entry.second.values, entry.second.vector, entry.second.metadata});
    });
  }

  const CellLayout& get_first_layout() const {
    return get_cell_layout(index.get_snapshot()->get_layouts().at(0).layout);
  }

  CellCorpus corpus;
  std::mt19937_64 random{1};
};

class CellPruningTest : public testing::TestWithParam<std::tuple<InstructionSet, int>> {
 protected:
  static CellDistribution get_distribution() {
    return static_cast<CellDistribution>(std::get<int>(GetParam()));
  }
  static uint32_t get_axis_count() { return 16 + 8 * (std::get<int>(GetParam()) % 3); }

  ScanEngine engine_{{.instruction_set = std::get<InstructionSet>(GetParam())}};
};

// Layouts are flushed, split, merged, built across writes and rebuilt, and their segments are compacted.
TEST_P(CellPruningTest, never_drops_a_true_result) {
  CellIndex cells(get_distribution(), get_axis_count());
  for (const auto& [put_count, erase_count, step_count] :
       {std::tuple(100, 0, 0), std::tuple(7000, 0, 10000), std::tuple(100, 100, 3),
        std::tuple(900, 300, 10000), std::tuple(20, 9000, 40), std::tuple(300, 0, 40)}) {
    const auto generate_id = [&] { return std::to_string(cells.random() % 20000); };
    for (int put = 0; put < put_count; ++put) {
      cells.put_random_row(generate_id());
    }
    for (int erase = 0; erase < erase_count; ++erase) {
      cells.erase(generate_id());
    }
    cells.index.publish();
    for (int step = 0; step < step_count && cells.index.run_maintenance_step(); ++step) {
    }
    cells.check_queries(engine_, 12);
  }
  // A merge can become due later, once the measured write rate has fallen.
  for (int step = 0; cells.index.run_maintenance_step(); ++step) {
    ASSERT_LT(step, 10000);
  }
  cells.check_queries(engine_, 12);
  EXPECT_EQ(cells.count_intact_rows(), cells.reference.size());
  size_t stored_row_count = 0;
  for (const IndexSnapshotPointer snapshot = cells.index.get_snapshot();
       const SegmentView& view : snapshot->get_segments()) {
    stored_row_count += view.row_count;
  }
  EXPECT_LE(stored_row_count, cells.reference.size() * 5 / 4);
}

// The sharpest test of the bounds: every row has to survive a limit of exactly its own distance.
TEST_P(CellPruningTest, keeps_a_row_at_exactly_the_maximum_distance) {
  CellIndex cells(get_distribution(), get_axis_count());
  // Tiles of one or two rows have the tightest cones.
  cells.load_rows(24);
  for (int count = 0; count < 40; ++count) {
    IndexQuery query{cells.corpus.generate_query(), 24};
    const IndexHits hits = cells.search_expected(query);
    for (const IndexHit& hit : hits) {
      query.max_distance = hit.distance;
      ASSERT_EQ(engine_.search({cells.index.get_snapshot()}, {query}).value()[0],
                cells.search_expected(query));
    }
  }
}

// The same with full tiles, so that the cones of words and of quads differ from those of tiles. Without
// terms, the cones alone decide.
TEST_P(CellPruningTest, keeps_a_row_of_a_full_word_at_exactly_the_maximum_distance) {
  CellIndex cells(get_distribution(), get_axis_count(), {.defers_layouts_during_load = false}, 2);
  cells.load_rows(10'000);
  for (int count = 0; count < 16; ++count) {
    CellQuery vector = decode_cell_query(cells.corpus.generate_query()).value();
    vector.terms.resize(std::min<size_t>(vector.terms.size(), count % 4));
    IndexQuery query{encode_cell_query(vector), 300};
    const IndexHits hits = cells.search_expected(query);
    for (size_t rank = 0; rank < hits.size(); rank += 1 + rank / 8) {
      query.max_distance = hits[rank].distance;
      const auto end = std::ranges::upper_bound(hits, query.max_distance, {}, &IndexHit::distance);
      ASSERT_EQ(engine_.search({cells.index.get_snapshot()}, {query}).value()[0],
                IndexHits(hits.begin(), end));
    }
  }
}

TEST_P(CellPruningTest, keeps_a_row_that_lacks_terms_of_the_maximum_weight) {
  CellIndex cells(get_distribution(), get_axis_count(), {.defers_layouts_during_load = false}, 2);
  cells.load_rows(500);
  for (const CellQuery& vector : {CellQuery{.terms = {{0, kMaxTermWeightSum}}},
                                  CellQuery{.terms = {{0, kMaxTermWeightSum - 1}, {1, 1}}}}) {
    const IndexQuery query{encode_cell_query(vector), 500};
    const IndexHits hits = engine_.search({cells.index.get_snapshot()}, {query}).value()[0];
    EXPECT_EQ(hits.size(), 500);
    EXPECT_EQ(hits, cells.search_expected(query));
  }
}

INSTANTIATE_TEST_SUITE_P(AllDistributions, CellPruningTest,
                         testing::Combine(testing::ValuesIn(get_supported_instruction_sets()),
                                          testing::Range(0, to_underlying(CellDistribution::kCount))));

TEST(CellIndexTest, full_partitions_prune_most_rows) {
  CellIndex cells(CellDistribution::kClustered, 24, {.defers_layouts_during_load = false});
  cells.load_rows(70'000);
  ASSERT_EQ(cells.get_first_layout().partitions.front().tile_count, kMaxPartitionTileCount);
  EXPECT_EQ(cells.index.get_snapshot()->get_segments().front().vectors, nullptr);
  ScanEngine checked_engine({});
  cells.check_queries(checked_engine, 10);

  ScanEngine engine({});
  for (int count = 0; count < 10; ++count) {
    IndexQuery query{cells.corpus.generate_query(), 5, make_filter(R"({"part":{"none_of":0}})")};
    EXPECT_EQ(engine.search({cells.index.get_snapshot()}, {query}).value()[0], cells.search_expected(query));
  }
  engine.stop();
  EXPECT_LT(engine.get_statistics().stage_pair_counts.back(), 10 * 70'000 / 5);
}

TEST(CellIndexTest, a_late_max_distance_keeps_the_result_exact_up_to_it) {
  CellIndex cells(CellDistribution::kClustered, 16,
                  {.segment_capacity = 4096, .defers_layouts_during_load = false, .cells = kSmallLayouts});
  cells.load_rows(20'000);
  ScanEngine engine({});
  for (int count = 0; count < 100; ++count) {
    IndexQuery query{cells.corpus.generate_query(), 20,
                     count % 2 == 0 ? nullptr : make_filter(R"({"part":{"none_of":0}})")};
    IndexHits expected = cells.search_expected(query);
    const uint32_t max_distance = expected.at(3).distance;
    const auto is_beyond = [&](const IndexHit& hit) { return hit.distance > max_distance; };
    std::erase_if(expected, is_beyond);
    const auto late_max_distance = std::make_shared<std::atomic<uint32_t>>(UINT32_MAX);
    query.late_max_distance = late_max_distance;

    std::jthread writer([&] {
      std::this_thread::sleep_for(std::chrono::microseconds(3 * count));
      *late_max_distance = max_distance;
    });
    IndexHits hits = engine.search({cells.index.get_snapshot()}, {query}).value()[0];
    writer.join();
    std::erase_if(hits, is_beyond);
    EXPECT_EQ(hits, expected);
    EXPECT_EQ(engine.search({cells.index.get_snapshot()}, {query}).value()[0], expected);
  }
}

// Conditions are applied before and after the stages, by their width, and given rows by their slots.
TEST(CellIndexTest, every_filter_plan_gives_the_same_hits) {
  for (const CellDistribution distribution : {CellDistribution::kClustered, CellDistribution::kFewDistinct}) {
    CellIndex cells(distribution, 16,
                    {.segment_capacity = 4096, .defers_layouts_during_load = false, .cells = kSmallLayouts});
    for (int row = 0; row < 24'000; ++row) {
      cells.put(std::to_string(cells.random() % 100'000), cells.corpus.generate_passage(),
                fmt::format(R"({{"a":{},"b":{}}})", cells.random() % 1000, cells.random() % 30));
      if (row == 22'000 || row == 23'900) {
        cells.finish_maintenance();
      }
    }
    cells.index.publish();
    const IndexSnapshotPointer snapshot = cells.index.get_snapshot();
    ScanEngine engine({});
    for (const char* filter : {R"({"a":-1})", R"({"a":7})", R"({"a":{"lt":30}})", R"({"a":{"lt":400},"b":3})",
                               R"({"a":{"lt":400}})", R"({"b":{"none_of":3}})"}) {
      for (const bool has_limit : {false, true}) {
        IndexQuery query{.vector = cells.corpus.generate_query(),
                         .k = 20,
                         .filter = make_filter(filter),
                         .collapse = cells.random() % 2 == 0};
        query.max_distance = has_limit ? kZeroScoreDistance : query.max_distance;
        const IndexHits expected = cells.search_expected(query);
        EXPECT_EQ(engine.search({snapshot}, {query}).value()[0], expected) << filter;
        query.accepted_rows = std::make_shared<SegmentRows>(
            select_rows(*snapshot, *std::exchange(query.filter, nullptr), TimePoint::max()).value());
        EXPECT_EQ(engine.search({snapshot}, {query}).value()[0], expected) << filter;
      }
    }
  }
}

TEST(CellIndexTest, shards_share_one_search) {
  std::array<CellIndex, 3> shards;
  ReferenceIndex merged;
  std::vector<IndexSnapshotPointer> snapshots;
  for (CellIndex& shard : shards) {
    for (int row = 0; row < 2000; ++row) {
      shard.put_random_row(fmt::format("{}-{}", row, snapshots.size()));
      if (row == 1900) {
        shard.finish_maintenance();
      }
    }
    shard.index.publish();
    snapshots.push_back(shard.index.get_snapshot());
    merged.insert(shard.reference.begin(), shard.reference.end());
  }
  CellCorpus& corpus = shards[0].corpus;
  ScanEngine engine({.thread_count = 2});
  for (int count = 0; count < 40; ++count) {
    const IndexQuery query =
        generate_mixed_query(corpus.generate_query(), merged, shards[0].random, corpus.get_scorer());
    ASSERT_EQ(engine.search(snapshots, {query}).value()[0],
              search_reference(merged, query, corpus.get_scorer()));
  }
  EXPECT_EQ(engine.search(snapshots, {{"short"}}).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(engine.search(snapshots, {{encode_code({-128})}}).error().code, ErrorCode::kInvalidArgument);
}

TEST(CellIndexTest, groups_by_a_field_with_fewer_values_than_k) {
  CellIndex cells;
  cells.load_rows(12'000);
  cells.put("new", cells.corpus.generate_passage(), R"({"part":"other"})");
  cells.put("none", cells.corpus.generate_passage());
  for (int row = 0; row < 30; ++row) {
    cells.put_random_row(std::to_string(row));
  }
  cells.finish_maintenance();
  cells.put("newest", cells.corpus.generate_passage());
  cells.index.publish();
  const IndexQuery query{.vector = cells.corpus.generate_query(), .group_field = encode_field("part")};
  EXPECT_EQ(ScanEngine({}).search({cells.index.get_snapshot()}, {query}).value()[0],
            cells.search_expected(query));
}

void remove_posting(const Partition& partition) {
  const PostingList list = partition.postings.find_list(0);
  ASSERT_TRUE(list.is_tile_map());
  // The term is in many rows of the first tile, whose lane mask follows two flags for each tile of the word.
  const uint8_t* const body = list.get_body(0).data();
  const size_t first_bit = 2 * std::popcount(list.get_tiles(0));
  const LaneMask lanes = PostingWord(list.get_tiles(0), body).get_lanes(std::countr_zero(list.get_tiles(0)));
  ASSERT_EQ(load_bits(body, first_bit), lanes);
  const size_t bit = first_bit + std::countr_zero(lanes);
  const_cast<uint8_t&>(body[bit / 8]) ^= 1U << bit % 8;
}

TEST(CellIndexTest, row_checks_notice_a_posting_that_was_never_written) {
  CellIndex cells;
  cells.load_rows(2000);
  auto& partition = const_cast<Partition&>(cells.get_first_layout().partitions.at(0));
  remove_posting(partition);
  partition.checksum = partition.compute_checksum();
  EXPECT_TRUE(cells.index.find_damaged_rows().empty());
  for (int pass = 0; pass < 100 && cells.count_intact_rows() == cells.reference.size(); ++pass) {
  }
  EXPECT_FALSE(cells.index.find_damaged_rows().empty());
}

TEST(CellIndexTest, notices_a_lost_posting_and_is_exact_after_its_repair) {
  CellIndex cells;
  cells.load_rows(4000);
  remove_posting(cells.get_first_layout().partitions.at(1));
  EXPECT_TRUE(cells.index.find_damaged_rows().empty());
  const auto damaged_rows = cells.index.find_damaged_rows();
  EXPECT_GT(damaged_rows.size(), 1000);
  EXPECT_LE(damaged_rows.size(), kSmallLayouts.partition_tile_count * kTileRowCount);
  ScanEngine engine({});
  cells.finish_maintenance();
  EXPECT_EQ(engine.search({cells.index.get_snapshot()}, {{}}).error().code, ErrorCode::kUnavailable);
  for (const auto& [id, version] : damaged_rows) {
    const ReferenceRow& row = cells.reference.at(id);
    cells.index.put({id, row.values, row.vector, row.metadata});
  }
  cells.index.publish();
  cells.check_queries(engine, 10);
  cells.finish_maintenance();
  cells.check_queries(engine, 10);
  EXPECT_EQ(cells.count_intact_rows(), cells.reference.size());
  EXPECT_TRUE(std::ranges::none_of(cells.get_first_layout().partitions,
                                   [](const Partition& other) { return other.is_damaged.load(); }));
}

TEST(CellIndexTest, notices_a_damaged_range_summary_and_is_exact_after_its_repair) {
  using Damage = void (*)(CellLayout & layout);
  for (const Damage damage : std::initializer_list<Damage>{
           [](CellLayout& layout) { layout.range_summaries.at(layout.first_summaries[1]).words = 0; },
           [](CellLayout& layout) { layout.range_summaries.back().partition = nullptr; },
           [](CellLayout& layout) { layout.first_summaries[1] ^= 1U << 20; },
           [](CellLayout& layout) { layout.max_norm /= 2; }}) {
    CellIndex cells;
    cells.load_rows(4000);
    const CellLayout& layout = cells.get_first_layout();
    damage(const_cast<CellLayout&>(layout));
    for (size_t check_number = 0; check_number < layout.partitions.size(); ++check_number) {
      layout.verify_part(check_number);
    }
    ScanEngine engine({});
    EXPECT_EQ(engine.search({cells.index.get_snapshot()}, {{}}).error().code, ErrorCode::kUnavailable);
    for (auto rows = cells.index.find_damaged_rows(); !rows.empty(); rows = cells.index.find_damaged_rows()) {
      for (const auto& [id, version] : rows) {
        const ReferenceRow& row = cells.reference.at(id);
        cells.index.put({id, row.values, row.vector, row.metadata});
      }
      cells.index.publish();
    }
    cells.check_queries(engine, 10);
    cells.finish_maintenance();
    EXPECT_FALSE(cells.get_first_layout().is_damaged());
    cells.check_queries(engine, 10);
  }
}

TEST(CellIndexTest, refuses_a_range_that_cannot_decide_a_buffered_or_tabled_value) {
  CellIndex cells;
  cells.load_rows(2000);
  ScanEngine engine({});
  const IndexQuery query{cells.corpus.generate_query(), 5, make_filter(R"({"rare":{"gte":5}})")};
  EXPECT_TRUE(engine.search({cells.index.get_snapshot()}, {query}));
  cells.put("undecided", cells.corpus.generate_passage(), R"({"rare":"about 5 dollars"})");
  cells.index.publish();
  EXPECT_FALSE(cells.index.get_snapshot()->get_attribute_types().buffered_segments.empty());
  EXPECT_EQ(engine.search({cells.index.get_snapshot()}, {query}).error().code, ErrorCode::kInvalidArgument);
  cells.load_rows(2000);
  EXPECT_EQ(engine.search({cells.index.get_snapshot()}, {query}).error().code, ErrorCode::kInvalidArgument);
  cells.erase("undecided");
  cells.index.publish();
  EXPECT_TRUE(engine.search({cells.index.get_snapshot()}, {query}));
}

TEST(CellIndexTest, the_term_directory_has_exactly_the_words_of_each_term) {
  // More than 16 partitions of two words, so that all forms of an entry occur, with several indexes.
  CellIndex cells(CellDistribution::kClustered, 16,
                  {.defers_layouts_during_load = false, .cells = {.partition_tile_count = 66}});
  cells.load_rows(75'000);
  const CellLayout& layout = cells.get_first_layout();
  ASSERT_GT(layout.partitions.size(), 16);
  ASSERT_TRUE(layout.term_directory.is_usable());
  SlotSet all_slots;
  all_slots.lanes.fill(~LaneMask{0});
  all_slots.tiles.fill(~uint64_t{0});
  std::map<TermKey, std::vector<WordMask>> expected;
  for (size_t index = 0; index < layout.partitions.size(); ++index) {
    layout.partitions[index].postings.visit_postings(
        all_slots, [&](TermKey key, std::span<const Slot> slots) {
          std::vector<WordMask>& words = expected.try_emplace(key, layout.partitions.size()).first->second;
          for (const Slot slot : slots) {
            words[index] |= 1U << slot / kWordSlotCount;
          }
        });
  }
  size_t dense_count = 0;
  for (const auto& [key, expected_words] : expected) {
    std::vector<WordMask> words(layout.partitions.size());
    const ListReference* references =
        layout.term_directory.decode_entry(layout.term_directory.find_entry(key), words.data());
    ASSERT_EQ(words, expected_words) << key;
    dense_count += references != nullptr ? 1 : 0;
    for (size_t index = 0; references != nullptr && index < words.size(); ++index) {
      const PostingTable& table = layout.partitions[index].postings;
      ASSERT_EQ(table.get_list(references[index]).bytes, table.find_list(key).bytes) << key;
      ASSERT_EQ(table.get_list(references[index]).form, table.find_list(key).form) << key;
    }
  }
  EXPECT_GT(dense_count, 0);
  EXPECT_LT(dense_count, expected.size());
  ASSERT_FALSE(expected.contains(4));
  EXPECT_EQ(layout.term_directory.find_entry(4), nullptr);
}

// One of the terms is in two rows, which lie in at most two of the partitions.
TEST_P(CellPruningTest, a_rare_term_leads_to_its_partitions) {
  constexpr TermKey kRareKey = 4;
  CellIndex cells(CellDistribution::kClustered, get_axis_count(),
                  {.defers_layouts_during_load = false, .cells = kSmallLayouts});
  for (const uint8_t cell : {0, 5}) {
    cells.put(fmt::format("rare-{}", cell), encode_cell_passage({cell, {127}, {kRareKey}}, get_axis_count()),
              "");
  }
  cells.load_rows(9000);
  const IndexQuery query{.vector = encode_cell_query({.terms = {{kRareKey, 100}}}),
                         .max_distance = kZeroScoreDistance - 100 * kTermWeightUnit};
  const IndexHits hits = engine_.search({cells.index.get_snapshot()}, {query}).value()[0];
  EXPECT_EQ(hits.size(), 2);
  EXPECT_EQ(hits, cells.search_expected(query));
  engine_.stop();
  EXPECT_LE(engine_.get_statistics().stage_pair_counts[0],
            2 * kSmallLayouts.partition_tile_count * kTileRowCount);
}

TEST(CellIndexTest, a_damaged_term_directory_is_ignored_and_rebuilt) {
  CellIndex cells;
  cells.load_rows(4500);
  ASSERT_TRUE(cells.get_first_layout().term_directory.is_usable());
  TermDirectoryTestPeer::erase_terms(cells.get_first_layout().term_directory);
  for (size_t check = 0; check < cells.get_first_layout().partitions.size(); ++check) {
    EXPECT_TRUE(cells.index.find_damaged_rows().empty());
  }
  ASSERT_TRUE(cells.get_first_layout().term_directory.is_damaged());
  ScanEngine engine({});
  cells.check_queries(engine, 20);
  cells.finish_maintenance();
  EXPECT_TRUE(cells.get_first_layout().term_directory.is_usable());
  cells.check_queries(engine, 20);
}

TEST(CellIndexTest, a_restore_replaces_the_old_layouts_without_a_search) {
  constexpr size_t kRowCount = 4000;
  CellIndex cells(CellDistribution::kClustered, 24, {.segment_capacity = 512, .cells = kSmallLayouts});
  for (int restore = 0; restore < 2; ++restore) {
    for (size_t row = 0; row < kRowCount; ++row) {
      cells.erase(std::to_string(row));
    }
    for (size_t row = 0; row < kRowCount; ++row) {
      cells.index.set_missing_row_count(kRowCount - row);
      cells.index.run_maintenance_step();
      cells.put_random_row(std::to_string(row));
    }
    cells.index.set_missing_row_count(0);
    cells.index.publish();
    while (cells.index.get_warm_up_progress() < 1) {
      ASSERT_TRUE(cells.index.run_maintenance_step());
    }
    EXPECT_EQ(cells.index.get_snapshot()->count_rows_without_layout(), 0);
    ScanEngine engine({});
    cells.check_queries(engine, 10);
  }
}

TEST(CellIndexTest, concurrent_edits_and_maintenance_never_hide_or_duplicate_a_row) {
  constexpr size_t kRowCount = 1500;
  CellIndex cells;
  cells.load_rows(kRowCount);
  const IndexQuery query{cells.corpus.generate_query(), 2 * kRowCount};
  ScanEngine engine({});
  {
    const auto maintain = [&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        cells.index.run_maintenance_step();
        std::this_thread::yield();
      }
    };
    const std::array<std::jthread, 2> maintainers = {std::jthread(maintain), std::jthread(maintain)};
    for (int search = 0; search < 100; ++search) {
      for (int edit = 0; edit < 30; ++edit) {
        cells.put_random_row(std::to_string(cells.random() % kRowCount));
      }
      cells.index.publish();
      ASSERT_EQ(engine.search({cells.index.get_snapshot()}, {query}).value()[0],
                cells.search_expected(query));
    }
  }
  EXPECT_EQ(cells.count_intact_rows(), kRowCount);
}

TEST_P(CellPruningTest, mixed_partitions_keep_every_result) {
  // The larger layout has several tiles in each cell.
  for (const auto& [cell_count, row_count] : {std::pair(256, 1500), std::pair(140, 11000)}) {
    CellIndex cells(get_distribution(), get_axis_count(), {.defers_layouts_during_load = false}, cell_count);
    cells.load_rows(row_count);
    if (get_distribution() == CellDistribution::kClustered) {
      ASSERT_TRUE(cells.get_first_layout().partitions.front().is_mixed());
    }
    cells.check_queries(engine_, 12);
  }
}

TEST_P(CellPruningTest, signatures_keep_every_unflushed_result_while_rows_are_appended) {
  CellIndex cells(get_distribution(), get_axis_count(), {.segment_capacity = 1500});
  for (const int put_count : {1, 62, 1, 1, 446, 1, 1, 2000, 70}) {
    for (int put = 0; put < put_count; ++put) {
      cells.put_random_row(std::to_string(cells.random() % 5000));
    }
    cells.index.publish();
    cells.check_queries(engine_, 12);
  }
  EXPECT_TRUE(cells.index.get_snapshot()->get_layouts().empty());
  EXPECT_EQ(cells.count_intact_rows(), cells.reference.size());
}

TEST(CellIndexTest, row_checks_notice_a_damaged_signature) {
  CellIndex cells(CellDistribution::kClustered, 24, {});
  cells.load_rows(100);
  ScanEngine engine({});
  const IndexSnapshotPointer snapshot = cells.index.get_snapshot();
  ASSERT_TRUE(engine.search({snapshot}, {{.vector = cells.corpus.generate_query()}}));
  ASSERT_EQ(cells.count_intact_rows(), 100);
  const RowSignatures& signatures = get_cell_column(snapshot->get_segments().at(0)).get_signatures();
  for (auto& bucket : const_cast<SignatureBlock*>(signatures.find_block(0, 100))->buckets) {
    bucket[0] &= ~LaneMask{1};
  }
  EXPECT_EQ(cells.count_intact_rows(), 99);
}

TEST(CellIndexTest, only_large_merges_are_heavy_work) {
  ShardIndexOptions options = kSmallIndex;
  // Otherwise the merge depends on the measured write rate.
  options.cells.min_bulk_rows_per_second = HUGE_VAL;
  CellIndex cells(CellDistribution::kClustered, 24, options);
  cells.load_rows(1000);
  for (int row = 0; row < 3500; ++row) {
    cells.put_random_row("new-" + std::to_string(row));
  }
  cells.index.publish();
  EXPECT_FALSE(cells.index.run_maintenance_step(MaintenanceScope::kHeavy));
  while (cells.index.run_maintenance_step(MaintenanceScope::kLight)) {
  }
  EXPECT_EQ(cells.index.get_snapshot()->count_rows_without_layout(), 0);
  EXPECT_TRUE(cells.index.has_heavy_job());
  while (cells.index.run_maintenance_step(MaintenanceScope::kHeavy)) {
  }
  EXPECT_EQ(cells.index.get_snapshot()->get_layouts().size(), 1);
}

TEST(CellIndexTest, flushes_a_load_at_the_first_search) {
  CellIndex cells(CellDistribution::kClustered, 24, {});
  for (int row = 0; row < 5000; ++row) {
    cells.put_random_row(std::to_string(row));
  }
  cells.index.publish();
  EXPECT_EQ(cells.index.get_snapshot()->count_rows_without_layout(), 5000);
  while (cells.index.run_maintenance_step()) {
  }
  EXPECT_EQ(cells.index.get_snapshot()->count_rows_without_layout(), 0);
}

}  // namespace
}  // namespace driftless
