// Property: a filter index keeps every row that a condition accepts, and few others.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "index/cells/kernels/cell_kernels.h"
#include "index/cells/layout/cell_layout.h"
#include "index/scan_engine.h"
#include "unit/index/cell_corpus.h"

namespace driftless {

class FilterIndexTestPeer {
 public:
  static void flip_position_bit(const FilterIndex& index) {
    const_cast<Slot&>(index.blocks_.front().positions[0]) ^= 1;
  }
  static void flip_run_bit(const FilterIndex& index) {
    const_cast<uint32_t&>(index.runs_.at(0).row_count) ^= 1;
  }
  static void flip_offset_bit(const FilterIndex& index) {
    const_cast<uint32_t&>(index.group_offsets_.front()) ^= 1;
  }
};

namespace {

struct FilteredIndex : MirroredIndex {
  explicit FilteredIndex(CellDistribution distribution, uint64_t seed = 1)
      : MirroredIndex({.segment_capacity = 2048,
                       .defers_layouts_during_load = false,
                       .cells = {.flush_row_count = 20, .partition_tile_count = 70}}),
        corpus(distribution, 16, seed),
        random(seed) {
    index.set_scorer(corpus.get_scorer());
  }

  uint64_t draw_skewed_number() { return random() % (uint64_t{1} << random() % 12); }

  std::string generate_value(std::string_view field) {
    if (field == "date") {
      return fmt::format(R"("20{:02}-03-1{}")", random() % 100, random() % 10);
    }
    if (field == "unique") {
      return std::to_string(random() % 1'000'000);
    }
    if (field == "flag") {
      return random() % 20 == 0 ? "false" : "true";
    }
    // Numbers and texts mix, and some texts differ only in their spelling or after a long prefix.
    const std::array<std::string_view, 4> prefixes = {"client-", "Client ", "a long shared prefix of x", ""};
    return fmt::format(R"("{}{}")", prefixes[draw_skewed_number() % prefixes.size()], draw_skewed_number());
  }

  std::string generate_values(std::string_view field, size_t count) {
    std::vector<std::string> values(count);
    std::ranges::generate(values, [&] { return generate_value(field); });
    return fmt::format("[{}]", fmt::join(values, ","));
  }

  // Its fields are skewed, unique, multi-valued, sparse, spelled in two ways, and one of a thousand.
  std::string generate_metadata() {
    if (random() % 50 == 0) {
      return "";
    }
    return fmt::format(R"({{"{}":{},"unique":{},"date":{},"flag":{},"tags":{},"sparse":{},"f{}":{}}})",
                       random() % 9 == 0 ? "Client" : "client", generate_value("client"),
                       generate_value("unique"), generate_value("date"), generate_value("flag"),
                       generate_values("tags", random() % 4), generate_values("sparse", random() % 40 == 0),
                       random() % 1000, generate_value("flag"));
  }

  std::string generate_condition() {
    const std::array<std::string_view, 8> fields = {"client", "unique", "date", "flag",
                                                    "tags",   "sparse", "f7",   "absent"};
    const std::string_view field = fields[random() % fields.size()];
    if ((field == "date" || field == "unique") && random() % 4 != 0) {
      std::array bounds = {generate_value(field), generate_value(field)};
      if (field == "unique") {
        bounds[1] = std::to_string(std::stoi(bounds[0]) + (1 << random() % 20));
      } else {
        std::ranges::sort(bounds);
      }
      return fmt::format(R"({{"{}":{{"gte":{},"lte":{}}}}})", field, bounds[0], bounds[1]);
    }
    if (random() % 6 == 0) {
      return fmt::format(R"({{"{}":{{"exists":{}}}}})", field, random() % 2 == 0);
    }
    const std::array<std::string_view, 4> operators = {"any_of", "none_of", kAnySpellingOperator,
                                                       kDenyOperator};
    return fmt::format(R"({{"{}":{{"{}":{}}}}})", field, operators[random() % operators.size()],
                       generate_values(field, 1 + draw_skewed_number()));
  }

  // Some rows repeat the metadata of their predecessor, as in a document.
  void put_rows(size_t row_count, size_t max_run_length) {
    std::string metadata;
    for (size_t row = 0; row < row_count; ++row) {
      if (row == 0 || random() % max_run_length == 0) {
        metadata = generate_metadata();
      }
      put(std::to_string(random() % 40'000), corpus.generate_passage(), metadata);
    }
    index.publish();
  }

  void check_filter(ScanEngine& engine, const std::string& filter) {
    const std::array<uint32_t, 3> hit_counts = {1, 10, 100'000};
    const IndexQuery query{.vector = corpus.generate_query(),
                           .k = hit_counts[random() % hit_counts.size()],
                           .filter = make_filter(filter),
                           .collapse = random() % 4 == 0};
    const ScanResult result = engine.search({index.get_snapshot()}, {query});
    ASSERT_TRUE(result) << filter << ": " << result.error().message;
    ASSERT_EQ(result->front(), search_reference(reference, query, corpus.get_scorer())) << filter;
  }

  void check_random_filters(ScanEngine& engine, size_t filter_count) {
    for (size_t count = 0; count < filter_count; ++count) {
      std::vector<std::string> conditions(1 + random() % 3);
      std::ranges::generate(conditions, [&] { return generate_condition(); });
      check_filter(engine, fmt::format("[{}]", fmt::join(conditions, ",")));
    }
  }

  const CellLayout& get_first_layout() const {
    return get_cell_layout(index.get_snapshot()->get_layouts().at(0).layout);
  }

  CellCorpus corpus;
  std::mt19937_64 random;
};

TEST(FilterIndexTest, random_filters_give_the_hits_of_the_reference) {
  ScanEngine engine({});
  for (const CellDistribution distribution : {CellDistribution::kClustered, CellDistribution::kFewDistinct}) {
    for (const size_t max_run_length : {1, 20}) {
      FilteredIndex rows(distribution, max_run_length);
      for (const size_t row_count : {30, 9000, 700, 50}) {
        rows.put_rows(row_count, max_run_length);
        rows.finish_maintenance();
        rows.put_rows(10, max_run_length);
        rows.check_random_filters(engine, 40);
      }
    }
  }
}

// The search tests a row only after the index, so this looks at the masks themselves.
TEST(FilterIndexTest, a_mask_has_all_accepted_rows_and_few_others) {
  FilteredIndex rows(CellDistribution::kClustered);
  rows.put_rows(9000, 1);
  rows.finish_maintenance();
  const IndexSnapshotPointer snapshot = rows.index.get_snapshot();
  const CellLayout& layout = rows.get_first_layout();
  const std::vector<const SegmentView*> segments = layout.match_segments(snapshot->get_segments());
  for (int count = 0; count < 200; ++count) {
    const std::string text = rows.generate_condition();
    const Filter filter = parse_filter_text(text).value();
    const IndexedCondition condition = layout.filter_index.look_up_condition(filter.conditions.at(0)).value();
    size_t false_positive_count = 0;
    for (size_t block = 0; const Partition& partition : layout.partitions) {
      BlockMask mask{};
      mask.reset_tiles(partition.tile_count);
      kPortableCellKernels.restrict_mask(layout.filter_index.locate_condition(condition, block++), mask);
      layout.visit_rows(partition, segments, [&](LayoutEntry row) {
        const Slot slot = layout.locate_row(row).slot;
        const bool is_kept = (mask.get_lanes(slot / kTileRowCount) >> slot % kTileRowCount & 1) != 0;
        WorkCost cost{};
        const bool is_accepted =
            segments[row.get_segment_index()]->attributes->matches_filter(filter, row.get_row(), cost);
        EXPECT_TRUE(is_kept || !is_accepted) << text;
        false_positive_count += is_kept && !is_accepted ? 1 : 0;
        return true;
      });
    }
    EXPECT_LE(false_positive_count, 60 * filter.conditions[0].intervals.size()) << text;
  }
}

// Document d has 12 rows. Field `a` is unique, and `b` and `c` are wide conditions with a narrow conjunction.
void put_documents(FilteredIndex& rows, int document_count) {
  for (int row = 0; row < 12 * document_count; ++row) {
    const int document = row / 12;
    rows.put(std::to_string(row), rows.corpus.generate_passage(),
             fmt::format(R"({{"a":{},"b":{},"c":{}}})", document, document % 13, document % 17));
  }
  rows.finish_maintenance();
}

TEST(FilterIndexTest, a_narrow_filter_on_documents_reads_only_their_rows) {
  for (const CellDistribution distribution : {CellDistribution::kClustered, CellDistribution::kFewDistinct,
                                              CellDistribution::kExtreme, CellDistribution::kTied}) {
    FilteredIndex rows(distribution);
    put_documents(rows, 3000);
    for (int row = 0; row < 36'000; row += 7) {
      rows.erase(std::to_string(row));
    }
    rows.index.publish();
    // The first two are scored directly, and the third leaves too many rows for that.
    for (const auto& [filter, is_direct] :
         {std::pair(R"({"a":{"gte":169,"lte":172}})", true),
          std::pair(R"({"a":{"gte":2000.0},"b":3,"c":{"none_of":[0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15]}})",
                    true),
          std::pair(R"({"b":3,"c":{"lt":3}})", false)}) {
      ScanEngine engine({});
      for (int count = 0; count < 20; ++count) {
        rows.check_filter(engine, filter);
      }
      engine.stop();
      EXPECT_EQ(engine.get_statistics().stage_pair_counts[0] == 0, is_direct) << filter;
    }
  }
}

// Neither condition alone would leave any tile empty.
TEST(FilterIndexTest, a_long_scan_takes_the_masks_of_a_conjunction_from_its_runs) {
  constexpr size_t kQueryCount = 10;
  constexpr size_t kMaxAcceptedRowCount = 12 * 17;
  FilteredIndex rows(CellDistribution::kClustered);
  put_documents(rows, 3000);
  ScanEngine engine({});
  IndexQuery query{.k = 100'000, .filter = make_filter(R"({"b":3,"c":5})")};
  for (size_t count = 0; count < kQueryCount; ++count) {
    query.vector = rows.corpus.generate_query();
    query.max_distance = std::numeric_limits<uint32_t>::max();
    const IndexHits all_hits = search_reference(rows.reference, query, rows.corpus.get_scorer());
    query.max_distance = all_hits.at(all_hits.size() * count / kQueryCount).distance;
    ASSERT_EQ(engine.search({rows.index.get_snapshot()}, {query}).value().front(),
              search_reference(rows.reference, query, rows.corpus.get_scorer()));
  }
  engine.stop();
  const size_t tile_count = engine.get_statistics().stage_pair_counts[0] / kTileRowCount;
  EXPECT_GT(tile_count, 0);
  EXPECT_LE(tile_count, kQueryCount * kMaxAcceptedRowCount) << tile_count;
}

// Each index has a layout of its own with 96 accepted rows. It has some of the query's three terms, so the
// bounds of the layouts differ.
TEST(FilterIndexTest, a_direct_scan_of_many_layouts_is_exact_and_skips_rows) {
  constexpr size_t kIndexCount = 30;
  constexpr size_t kAcceptedRowCount = 96 * kIndexCount;
  constexpr size_t kQueryCount = 8;
  CellCorpus corpus(CellDistribution::kClustered, 16, 1);
  std::mt19937 random(1);
  std::deque<MirroredIndex> indexes;
  std::vector<IndexSnapshotPointer> snapshots;
  ReferenceIndex reference;
  for (size_t index = 0; index < kIndexCount; ++index) {
    MirroredIndex& rows = indexes.emplace_back(
        ShardIndexOptions{.defers_layouts_during_load = false, .cells = {.flush_row_count = 20}});
    rows.index.set_scorer(corpus.get_scorer());
    for (int row = 0; row < 1200; ++row) {
      CellPassage passage;
      ASSERT_TRUE(
          decode_cell_passage(corpus.generate_passage(), *corpus.get_scorer()->find_cell_axes(), passage));
      passage.terms.clear();
      visit_bits(index % 8 & random() & random(), [&](size_t bit) { passage.terms.push_back(bit + 1); });
      rows.put(fmt::format("{}-{}", index, row), encode_cell_passage(passage, 16),
               fmt::format(R"({{"a":{}}})", row / 12));
    }
    rows.finish_maintenance();
    snapshots.push_back(rows.index.get_snapshot());
    reference.insert(rows.reference.begin(), rows.reference.end());
  }
  for (const InstructionSet instruction_set : get_supported_instruction_sets()) {
    for (const uint32_t hit_count : {3, 100'000}) {
      ScanEngine engine({.instruction_set = instruction_set});
      for (size_t count = 0; count < kQueryCount; ++count) {
        CellQuery cell_query = decode_cell_query(corpus.generate_query()).value();
        cell_query.terms = {{1, 30}, {2, 60}, {3, 120}};
        const IndexQuery query{.vector = encode_cell_query(cell_query),
                               .k = hit_count,
                               .filter = make_filter(R"({"a":{"lt":8}})")};
        ASSERT_EQ(engine.search(snapshots, {query}).value().front(),
                  search_reference(reference, query, corpus.get_scorer()));
      }
      engine.stop();
      const auto stage_counts = engine.get_statistics().stage_pair_counts;
      EXPECT_EQ(stage_counts[0], 0);
      EXPECT_EQ(stage_counts[3] < kQueryCount * kAcceptedRowCount * 3 / 4, hit_count == 3) << stage_counts[3];
    }
  }
}

// Every word has both terms, and few tiles do. Without the tiles' terms, all accepted rows would be read.
TEST(FilterIndexTest, a_direct_scan_skips_the_rows_of_tiles_without_the_terms) {
  constexpr size_t kAcceptedRowCount = 96;
  FilteredIndex rows(CellDistribution::kClustered);
  for (int row = 0; row < 12'000; ++row) {
    CellPassage passage;
    ASSERT_TRUE(decode_cell_passage(rows.corpus.generate_passage(),
                                    *rows.corpus.get_scorer()->find_cell_axes(), passage));
    passage.terms.clear();
    if (row % 400 == 0 || row < 3) {
      passage.terms = {1, 2};
    }
    rows.put(std::to_string(row), encode_cell_passage(passage, 16), fmt::format(R"({{"a":{}}})", row / 12));
  }
  rows.finish_maintenance();
  for (const InstructionSet instruction_set : get_supported_instruction_sets()) {
    CellQuery cell_query = decode_cell_query(rows.corpus.generate_query()).value();
    cell_query.terms = {{1, 120}, {2, 120}};
    IndexQuery query{
        .vector = encode_cell_query(cell_query), .k = 3, .filter = make_filter(R"({"a":{"lt":8}})")};
    const IndexHits expected = search_reference(rows.reference, query, rows.corpus.get_scorer());
    query.max_distance = expected.back().distance;
    ScanEngine engine({.instruction_set = instruction_set});
    EXPECT_EQ(engine.search({rows.index.get_snapshot()}, {query}).value().front(), expected);
    engine.stop();
    EXPECT_EQ(engine.get_statistics().stage_pair_counts[0], 0);
    EXPECT_LT(engine.get_statistics().stage_pair_counts[3], kAcceptedRowCount / 2);
  }
}

TEST(FilterIndexTest, a_direct_scan_fails_on_a_damaged_partition_until_its_repair) {
  FilteredIndex rows(CellDistribution::kClustered);
  put_documents(rows, 1000);
  rows.get_first_layout().partitions.at(1).mark_damaged();
  const std::string filter = R"({"a":{"lt":4}})";
  ScanEngine engine({});
  const IndexQuery query{.vector = rows.corpus.generate_query(), .filter = make_filter(filter)};
  EXPECT_EQ(engine.search({rows.index.get_snapshot()}, {query}).error().code, ErrorCode::kUnavailable);
  for (const auto& [id, version] : rows.index.find_damaged_rows()) {
    const ReferenceRow& row = rows.reference.at(id);
    rows.index.put({id, row.values, row.vector, row.metadata});
  }
  rows.index.publish();
  for (int count = 0; count < 10; ++count) {
    rows.check_filter(engine, filter);
  }
}

// Without a reference, which would take too long at this size.
TEST(FilterIndexTest, runs_span_several_blocks) {
  constexpr uint32_t kRunCount = FilterIndex::kBlockPositionCount + 100;
  CellCorpus corpus(CellDistribution::kFewDistinct, 16, 1);
  ShardIndex index(SpaceId{1}, {.defers_layouts_during_load = false});
  index.set_scorer(corpus.get_scorer());
  const EncodedVector vector = corpus.generate_passage();
  for (uint32_t run = 0; run < kRunCount; ++run) {
    const auto attributes =
        std::make_shared<const RowAttributes>(extract_attributes(fmt::format(R"({{"a":{}}})", run % 1000)));
    for (uint32_t row = 8 * run; row < 8 * run + 8; ++row) {
      index.put_rows(std::array{PreparedRow{std::to_string(row), {row, row}, vector, attributes}});
    }
  }
  index.publish();
  while (index.run_maintenance_step()) {
  }
  const IndexSnapshotPointer snapshot = index.get_snapshot();
  const FilterIndex& filter_index = get_cell_layout(snapshot->get_layouts().at(0).layout).filter_index;
  const Filter filter = parse_filter_text(R"({"a":600})").value();
  const IndexedCondition condition = filter_index.look_up_condition(filter.conditions.at(0)).value();
  const std::vector<RowRun> runs =
      filter_index.select_runs(std::array{&condition}, 10'000, kPortableCellKernels).value();
  std::set<size_t> run_indexes;
  for (const RowRun run : runs) {
    EXPECT_EQ(run.row_count, 8);
    run_indexes.insert((run.first_row.get_segment_index() * Segment::kMaxCapacity + run.first_row.get_row()) /
                       8);
  }
  for (size_t run = 600; run < kRunCount; run += 1000) {
    EXPECT_TRUE(run_indexes.contains(run)) << run;
  }
  EXPECT_FALSE(filter_index.select_runs(std::array{&condition}, 100, kPortableCellKernels));
}

TEST(FilterIndexTest, duplicate_lists_span_several_blocks) {
  FilteredIndex rows(CellDistribution::kFewDistinct);
  for (int row = 0; row < 70'000; ++row) {
    rows.put(std::to_string(row), rows.corpus.generate_passage(),
             fmt::format(R"({{"a":{},"b":{}}})", rows.random() % 5000, rows.random() % 3));
  }
  rows.finish_maintenance();
  ScanEngine engine({});
  for (const char* filter : {R"({"a":7})", R"({"a":{"lt":90},"b":1})", R"({"b":{"none_of":[0,1]}})"}) {
    for (int count = 0; count < 6; ++count) {
      rows.check_filter(engine, filter);
    }
  }
}

TEST(FilterIndexTest, a_field_with_very_many_values_a_row_gets_no_postings) {
  FilteredIndex rows(CellDistribution::kClustered);
  for (int row = 0; row < 3000; ++row) {
    rows.put(std::to_string(row), rows.corpus.generate_passage(),
             fmt::format(R"({{"many":{},"one":{}}})", rows.generate_values("unique", 40), row % 100));
  }
  rows.finish_maintenance();
  const FilterIndex& index = rows.get_first_layout().filter_index;
  EXPECT_FALSE(index.look_up_condition(make_filter(R"({"many":1})")->conditions[0]));
  EXPECT_TRUE(index.look_up_condition(make_filter(R"({"one":1})")->conditions[0]));
  EXPECT_LT(index.get_size_bytes(), 5 * rows.reference.size());
  ScanEngine engine({});
  for (const char* filter : {R"({"many":{"lt":100}})", R"({"many":{"lt":9000},"one":{"lt":30}})"}) {
    for (int count = 0; count < 6; ++count) {
      rows.check_filter(engine, filter);
    }
  }
}

TEST(FilterIndexTest, a_damaged_index_is_ignored_and_rebuilt) {
  for (const auto damage : {FilterIndexTestPeer::flip_position_bit, FilterIndexTestPeer::flip_offset_bit,
                            FilterIndexTestPeer::flip_run_bit}) {
    FilteredIndex rows(CellDistribution::kClustered);
    rows.put_rows(3000, damage == FilterIndexTestPeer::flip_run_bit ? 20 : 1);
    rows.finish_maintenance();
    damage(rows.get_first_layout().filter_index);
    for (int check = 0; check < 10; ++check) {
      EXPECT_TRUE(rows.index.find_damaged_rows().empty());
    }
    ASSERT_TRUE(rows.get_first_layout().filter_index.is_damaged());
    ScanEngine engine({});
    rows.check_random_filters(engine, 20);
    rows.finish_maintenance();
    EXPECT_FALSE(rows.get_first_layout().filter_index.is_damaged());
    rows.check_random_filters(engine, 20);
  }
}

}  // namespace
}  // namespace driftless
