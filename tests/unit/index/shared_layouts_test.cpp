// The shards of a node share their layouts. Property: any subset of them, each at any snapshot that still
// exists, gives the hits of the reference. Each value of --gtest_random_seed gives other histories.
#include <gtest/gtest.h>

#include <thread>

#include "index/cells/layout/cell_builder.h"
#include "index/layout/layout_planner.h"
#include "index/layout/layout_registry.h"
#include "index/scan/search_scope.h"
#include "index/scan_engine.h"
#include "support/waiting.h"
#include "unit/index/cell_corpus.h"

namespace driftless {
namespace {

const ShardIndexOptions kSmallOptions{.segment_capacity = 256,
                                      .max_layout_row_count = 100'000,
                                      .defers_layouts_during_load = false,
                                      .cells = {.flush_row_count = 40,
                                                .load_flush_row_count = 600,
                                                .min_bulk_rows_per_second = HUGE_VAL,
                                                .min_warmed_row_count = 100,
                                                .partition_tile_count = 12}};

// A snapshot, and the rows that it must have.
struct ShardVersion {
  IndexSnapshotPointer snapshot;
  ReferenceIndex reference;
};

struct TestNode {
  explicit TestNode(size_t shard_count, const ShardIndexOptions& index_options = kSmallOptions,
                    CellDistribution distribution = CellDistribution::kClustered, uint64_t seed = 1)
      : options(index_options), random(seed), corpus(distribution, 16, seed), shards(shard_count) {
    options.layout_registry = &registry;
    for (size_t shard = 0; shard < shard_count; ++shard) {
      open_shard(shard);
    }
  }

  // Drops the shard's former index.
  void open_shard(size_t shard) {
    shards[shard] = std::make_unique<MirroredIndex>(options);
    shards[shard]->index.set_scorer(corpus.get_scorer());
  }

  void put_row(size_t shard, size_t row) {
    shards[shard]->put(fmt::format("{}-{}", row, shard), corpus.generate_passage(),
                       fmt::format(R"({{"part":{},"rare":{}}})", row / 10 % 4, row / 10 % 70), random() % 3);
  }

  void load_rows(size_t row_count_per_shard) {
    for (size_t shard = 0; shard < shards.size(); ++shard) {
      for (size_t row = 0; row < row_count_per_shard; ++row) {
        put_row(shard, row);
      }
      shards[shard]->index.publish();
    }
    finish_maintenance();
  }

  // As a repair does: puts the same rows again. Each of the shards in turn may run a maintenance step.
  void restore_shard(size_t shard) {
    MirroredIndex& rows = *shards[shard];
    for (size_t missing_count = rows.reference.size(); const auto& [id, row] : rows.reference) {
      rows.index.set_missing_row_count(missing_count--);
      rows.index.put({id, row.values, row.vector, row.metadata});
      if (missing_count % 100 == 0) {
        rows.index.publish();
        shards[random() % shards.size()]->index.run_maintenance_step();
      }
    }
    rows.index.set_missing_row_count(0);
    rows.index.publish();
  }

  void finish_maintenance() {
    for (bool has_worked = true; std::exchange(has_worked, false);) {
      for (const std::unique_ptr<MirroredIndex>& shard : shards) {
        has_worked |= shard->index.run_maintenance_step();
      }
    }
  }

  ShardVersion get_version(size_t shard) const {
    return {shards[shard]->index.get_snapshot(), shards[shard]->reference};
  }
  std::vector<ShardVersion> get_versions() const {
    std::vector<ShardVersion> versions;
    versions.reserve(shards.size());
    for (size_t shard = 0; shard < shards.size(); ++shard) {
      versions.push_back(get_version(shard));
    }
    return versions;
  }
  std::vector<LayoutView> get_layouts() const { return shards.front()->index.peek_snapshot()->get_layouts(); }
  size_t count_layout_rows() const {
    size_t row_count = 0;
    for (const LayoutView& view : get_layouts()) {
      row_count += view.layout->row_count;
    }
    return row_count;
  }

  void check_queries(std::span<const ShardVersion> versions, size_t query_count) {
    std::vector<IndexSnapshotPointer> snapshots;
    ReferenceIndex reference;
    for (const ShardVersion& version : versions) {
      snapshots.push_back(version.snapshot);
      reference.insert(version.reference.begin(), version.reference.end());
    }
    for (size_t count = 0; count < query_count && !snapshots.empty(); ++count) {
      const IndexQuery query =
          generate_mixed_query(corpus.generate_query(), reference, random, corpus.get_scorer());
      ASSERT_EQ(engine.search(snapshots, {query}).value()[0],
                search_reference(reference, query, corpus.get_scorer()));
    }
  }

  LayoutRegistry registry;
  ShardIndexOptions options;
  std::mt19937_64 random;
  CellCorpus corpus;
  std::vector<std::unique_ptr<MirroredIndex>> shards;
  ScanEngine engine{{.thread_count = 2}};
};

// Counts the live rows whose vectors the segments hold.
size_t count_segment_vectors(const TestNode& node) {
  size_t row_count = 0;
  for (const std::unique_ptr<MirroredIndex>& shard : node.shards) {
    for (const IndexSnapshotPointer snapshot = shard->index.peek_snapshot();
         const SegmentView& view : snapshot->get_segments()) {
      row_count += view.vectors ? view.row_count - view.deletion_count : 0;
    }
  }
  return row_count;
}

// Deletes 4 of 10 rows in every shard, and returns how many are left.
size_t delete_scattered_rows(TestNode& node, size_t row_count_per_shard) {
  size_t live_count = 0;
  for (size_t shard = 0; shard < node.shards.size(); ++shard) {
    for (size_t row = 0; row < row_count_per_shard; ++row) {
      if (row % 10 < 4) {
        node.shards[shard]->erase(fmt::format("{}-{}", row, shard));
      }
    }
    node.shards[shard]->index.publish();
    live_count += node.shards[shard]->reference.size();
  }
  return live_count;
}

TEST(LayoutMemoryTest, compacts_a_few_segments_of_the_node_at_a_time) {
  constexpr size_t kRowCountPerShard = 2048;
  TestNode node(8);
  node.load_rows(kRowCountPerShard);
  const size_t live_count = delete_scattered_rows(node, kRowCountPerShard);
  size_t max_vector_count = 0;
  for (bool has_worked = true; std::exchange(has_worked, false);) {
    for (const std::unique_ptr<MirroredIndex>& shard : node.shards) {
      has_worked |= shard->index.run_maintenance_step();
      max_vector_count = std::max(max_vector_count, count_segment_vectors(node));
    }
  }
  // The open segment of each shard keeps its vectors.
  EXPECT_LT(max_vector_count, live_count / 3);
  for (const std::unique_ptr<MirroredIndex>& shard : node.shards) {
    for (const IndexSnapshotPointer snapshot = shard->index.peek_snapshot();
         const SegmentView& view : snapshot->get_segments()) {
      EXPECT_EQ(view.deletion_count, 0);
    }
  }
  EXPECT_LT(node.count_layout_rows(), live_count * 4 / 3);
  node.check_queries(node.get_versions(), 10);
}

TEST(LayoutMemoryTest, rebuild_waits_for_free_memory) {
  constexpr size_t kRowCountPerShard = 2048;
  size_t free_bytes = SIZE_MAX;
  ShardIndexOptions options = kSmallOptions;
  options.read_free_memory_bytes = [&] { return free_bytes; };
  TestNode node(2, options);
  node.load_rows(kRowCountPerShard);
  free_bytes = 0;
  // The planner keeps its last reading for a while.
  std::this_thread::sleep_for(std::chrono::milliseconds(250));
  const size_t live_count = delete_scattered_rows(node, kRowCountPerShard);
  node.finish_maintenance();
  EXPECT_GT(node.registry.get_memory_state().missing_memory_bytes, 0);
  EXPECT_GT(node.count_layout_rows(), live_count * 4 / 3);
  node.check_queries(node.get_versions(), 10);

  free_bytes = SIZE_MAX;
  EXPECT_TRUE(wait_until([&] {
    node.finish_maintenance();
    return node.count_layout_rows() < live_count * 4 / 3;
  }));
  EXPECT_EQ(node.registry.get_memory_state().missing_memory_bytes, 0);
}

class SharedHistoryTest : public testing::TestWithParam<int> {
 protected:
  static constexpr size_t kShardCount = 6;
  static constexpr size_t kIdCount = 700;

  static ShardIndexOptions choose_options() {
    ShardIndexOptions options = kSmallOptions;
    options.segment_capacity = GetParam() % 2 == 0 ? 128 : 4096;
    options.max_layout_row_count = GetParam() % 3 == 0 ? 800 : 100'000;
    options.cells.min_bulk_rows_per_second = GetParam() < 3 ? 0 : HUGE_VAL;
    return options;
  }

  size_t draw_number(size_t limit) { return node_.random() % limit; }

  // Writes, deletes, or repairs. Each ends with a publish.
  void change_shard(size_t shard) {
    const size_t kind = draw_number(10);
    if (kind == 0) {
      node_.restore_shard(shard);
      return;
    }
    for (size_t count = size_t{1} << draw_number(10); count > 0; --count) {
      kind < 3 ? node_.shards[shard]->erase(fmt::format("{}-{}", draw_number(kIdCount), shard))
               : node_.put_row(shard, draw_number(kIdCount));
    }
    node_.shards[shard]->index.publish();
  }

  // Keeps or releases a snapshot of the shard.
  void change_old_versions(size_t shard) {
    std::vector<ShardVersion>& versions = old_versions_[shard];
    if (draw_number(2) == 0) {
      versions.push_back(node_.get_version(shard));
    } else if (!versions.empty()) {
      versions.erase(versions.begin() + static_cast<ptrdiff_t>(draw_number(versions.size())));
    }
    if (draw_number(12) == 0) {
      old_versions_ = {};
    }
  }

  void check_random_subset() {
    const size_t percent = std::array{15, 60, 100}[draw_number(3)];
    std::vector<ShardVersion> versions;
    for (size_t shard = 0; shard < kShardCount; ++shard) {
      if (const size_t index = draw_number(old_versions_[shard].size() + 1); draw_number(100) < percent) {
        versions.push_back(index < old_versions_[shard].size() ? old_versions_[shard][index]
                                                               : node_.get_version(shard));
      }
    }
    node_.check_queries(versions, 2);
  }

  TestNode node_{kShardCount, choose_options(),
                 static_cast<CellDistribution>(GetParam() % to_underlying(CellDistribution::kCount)),
                 uint64_t{1000} * GTEST_FLAG_GET(random_seed) + GetParam()};
  std::array<std::vector<ShardVersion>, kShardCount> old_versions_;
};

TEST_P(SharedHistoryTest, any_shards_at_any_snapshots_give_the_hits_of_the_reference) {
  for (int round = 0; round < 120 && !HasFailure(); ++round) {
    const size_t shard = draw_number(kShardCount);
    change_old_versions(shard);
    draw_number(15) == 0 ? node_.open_shard(shard) : change_shard(shard);
    for (size_t count = size_t{1} << draw_number(9); count > 0; --count) {
      node_.shards[draw_number(kShardCount)]->index.run_maintenance_step();
    }
    check_random_subset();
  }
  old_versions_ = {};
  node_.finish_maintenance();
  node_.check_queries(node_.get_versions(), 10);
  for (const std::unique_ptr<MirroredIndex>& shard : node_.shards) {
    EXPECT_EQ(shard->index.get_warm_up_progress(), 1);
    for (const auto& [id, row] : shard->reference) {
      ASSERT_TRUE(shard->index.holds_row({id, row.values, row.vector, row.metadata})) << id;
    }
  }
}

TEST_P(SharedHistoryTest, concurrent_maintenance_changes_no_hit) {
  const auto maintain = [&](const std::stop_token& stop) {
    for (size_t step = 0; !stop.stop_requested(); ++step) {
      // The last shard is left alone, because the test replaces its index.
      ShardIndex& index = node_.shards[step % (kShardCount - 1)]->index;
      if (!index.run_maintenance_step()) {
        EXPECT_TRUE(index.find_damaged_rows().empty());
        std::this_thread::yield();
      }
    }
  };
  const std::array<std::jthread, 3> maintainers = {std::jthread(maintain), std::jthread(maintain),
                                                   std::jthread(maintain)};
  for (int round = 0; round < 60 && !HasFailure(); ++round) {
    const size_t shard = draw_number(kShardCount);
    change_old_versions(shard);
    shard == kShardCount - 1 && draw_number(3) == 0 ? node_.open_shard(shard) : change_shard(shard);
    check_random_subset();
  }
}

INSTANTIATE_TEST_SUITE_P(AllDistributions, SharedHistoryTest, testing::Range(0, 6));

TEST(SharedLayoutsTest, the_layouts_and_unflushed_rows_do_not_grow_with_the_shards) {
  TestNode node(200);
  node.load_rows(20);
  EXPECT_EQ(node.get_layouts().size(), 1);
  for (size_t write = 0; write < 600; ++write) {
    const size_t shard = node.random() % node.shards.size();
    node.put_row(shard, 20 + write);
    node.shards[shard]->finish_maintenance();
    ASSERT_LE(node.get_layouts().size(), 4);
    ASSERT_GE(node.count_layout_rows() + 3, 200 * 20 + write);
  }
  node.check_queries(node.get_versions(), 20);
}

TEST(SharedLayoutsTest, a_layout_has_at_most_its_share_of_a_large_node) {
  ShardIndexOptions options = kSmallOptions;
  options.max_layout_row_count = 512;
  TestNode node(13, options);
  node.load_rows(512);
  ASSERT_EQ(node.get_layouts().size(), 2);
  EXPECT_EQ(node.get_layouts()[0].layout->row_count, 7 * 512);
}

TEST(SharedLayoutsTest, a_layout_of_many_batches_has_every_row_in_full_partitions) {
  for (const CellDistribution distribution : {CellDistribution::kClustered, CellDistribution::kTied}) {
    ShardIndexOptions options = kSmallOptions;
    options.cells.partition_tile_count = 2;
    TestNode node(3, options, distribution);
    node.load_rows(10'000);
    ASSERT_EQ(node.get_layouts().size(), 1);
    const CellLayout& layout = get_cell_layout(node.get_layouts()[0].layout);
    EXPECT_EQ(layout.row_count, 30'000);
    EXPECT_GE(std::ranges::count(layout.partitions, 2, &Partition::tile_count) + 1, layout.partitions.size());
    node.check_queries(node.get_versions(), 20);
  }
}

TEST(SharedLayoutsTest, a_load_defers_merges_and_reports_their_rows_until_it_ends) {
  const ShardIndexOptions& options = kSmallOptions;
  LayoutPlanner planner(options);
  MirroredIndex rows(options);
  CellCorpus corpus(CellDistribution::kClustered, 16, 1);
  rows.index.set_scorer(corpus.get_scorer());
  const auto member = std::make_shared<LayoutMember>();
  planner.add_member(member);
  size_t layout_count = 0;
  const auto finish_jobs = [&](bool is_loading) {
    for (bool has_worked = true; std::exchange(has_worked, false);) {
      planner.update_plan({.rows_per_second = is_loading ? 1000.0 : 0, .is_loading = is_loading},
                          Clock::now());
      for (const LayoutJobPointer& job : planner.list_runnable_jobs()) {
        while (!job->builder->run_step().is_last) {
        }
        planner.finish_job(job);
        has_worked = true;
      }
    }
    const LayoutSetPointer changed = planner.take_changed_layouts();
    return layout_count = changed ? changed->layouts.size() : layout_count;
  };
  // From the fifth on, a flush waits for a quarter of all rows.
  const std::array<size_t, 15> expected_layout_counts{1, 2, 3, 4, 4, 5, 5, 6, 6, 6, 7, 7, 7, 7, 8};
  for (size_t step = 0; step < expected_layout_counts.size(); ++step) {
    for (size_t row = 0; row < options.cells.load_flush_row_count; ++row) {
      rows.put(fmt::format("{}-{}", step, row), corpus.generate_passage(), "{}", 0);
    }
    rows.index.publish();
    member->add_snapshot(rows.index.peek_snapshot());
    ASSERT_EQ(finish_jobs(/*is_loading=*/true), expected_layout_counts[step]) << step;
  }
  EXPECT_EQ(planner.count_rows_awaiting_layout(member->get_id()), 15 * options.cells.load_flush_row_count);
  EXPECT_EQ(finish_jobs(/*is_loading=*/false), 1);
  EXPECT_EQ(planner.count_rows_awaiting_layout(member->get_id()), 0);
}

// Restores row_count rows into a shard that has been told to expect them.
void restore_new_shard(TestNode& node, size_t shard, size_t row_count) {
  ShardIndex& index = node.shards[shard]->index;
  for (size_t row = 0; row < row_count; ++row) {
    node.put_row(shard, row);
    index.publish();
    index.set_missing_row_count(row_count - row - 1);
    index.run_maintenance_step();
  }
}

TEST(SharedLayoutsTest, a_start_lays_out_several_shards_together_and_needs_no_merge) {
  constexpr size_t kRowCount = 700;
  ShardIndexOptions options = kSmallOptions;
  options.max_layout_row_count = 1000;
  TestNode node(13, options);
  for (const std::unique_ptr<MirroredIndex>& shard : node.shards) {
    shard->index.set_missing_row_count(kRowCount);
  }
  for (size_t shard = 0; shard < 7; ++shard) {
    ASSERT_TRUE(node.get_layouts().empty());
    restore_new_shard(node, shard, kRowCount);
  }
  node.finish_maintenance();
  const LayoutPointer first_layout = node.get_layouts().at(0).layout;
  EXPECT_EQ(first_layout->row_count, 7 * kRowCount);
  EXPECT_EQ(node.shards[0]->index.get_warm_up_progress(), 1);
  for (size_t shard = 7; shard < 13; ++shard) {
    restore_new_shard(node, shard, kRowCount);
  }
  node.finish_maintenance();
  ASSERT_EQ(node.get_layouts().size(), 2);
  EXPECT_EQ(node.get_layouts()[0].layout, first_layout);
  node.check_queries(node.get_versions(), 20);
}

TEST(SharedLayoutsTest, a_restored_shard_does_not_wait_for_one_whose_restore_has_stalled) {
  TestNode node(2);
  for (const std::unique_ptr<MirroredIndex>& shard : node.shards) {
    shard->index.set_missing_row_count(700);
  }
  restore_new_shard(node, 0, 700);
  EXPECT_TRUE(wait_until([&] {
    node.finish_maintenance();
    return node.shards[0]->index.get_warm_up_progress() == 1;
  }));
}

// Erases all rows of shard 0, and restores them. As in a repair, a segment is filled before compaction runs.
void repair_first_shard(TestNode& node) {
  MirroredIndex& rows = *node.shards[0];
  for (const auto& [id, row] : rows.reference) {
    rows.index.erase(id);
  }
  rows.index.publish();
  size_t missing_count = rows.reference.size();
  rows.index.set_missing_row_count(missing_count);
  for (const auto& [id, row] : rows.reference) {
    rows.index.put({id, row.values, row.vector, row.metadata});
    rows.index.publish();
    rows.index.set_missing_row_count(--missing_count);
    if (rows.reference.size() - missing_count > node.options.segment_capacity) {
      node.finish_maintenance();
    }
  }
}

// The last segment has too few of the old rows to be compacted for their sake.
TEST(SharedLayoutsTest, a_search_of_a_repaired_shard_visits_only_one_new_layout) {
  constexpr size_t kRowCount = 4 * 256 + 20;
  ShardIndexOptions options = kSmallOptions;
  options.max_layout_share = 0;
  options.max_layout_row_count = 5 * kRowCount - 10;  // So the new layout is not merged with the old one.
  options.cells.flush_row_count = 5 * kRowCount;
  TestNode node(5, options);
  node.load_rows(kRowCount);
  ASSERT_EQ(node.get_layouts().size(), 1);
  repair_first_shard(node);
  const SearchScope scope({node.shards[0]->index.get_snapshot()});
  ASSERT_EQ(scope.layouts.size(), 1);
  EXPECT_EQ(scope.layouts[0].view->layout->row_count, kRowCount);
  EXPECT_TRUE(scope.first_uncovered_rows.empty());
  node.check_queries(node.get_versions(), 20);
}

TEST(SharedLayoutsTest, a_dropped_shard_leaves_the_layouts_with_its_last_snapshot) {
  TestNode node(20);
  node.load_rows(200);
  std::vector<ShardVersion> dropped = {node.get_version(7)};
  const std::weak_ptr<const Layout> old_layout = node.get_layouts().at(0).layout;
  const std::weak_ptr<const Segment> segment = dropped[0].snapshot->get_segments().at(0).segment;
  node.open_shard(7);
  node.finish_maintenance();
  node.check_queries(dropped, 10);
  EXPECT_EQ(node.count_layout_rows(), 20 * 200);
  dropped.clear();
  node.finish_maintenance();
  EXPECT_EQ(node.count_layout_rows(), 19 * 200);
  EXPECT_TRUE(old_layout.expired());
  EXPECT_TRUE(segment.expired());
  node.check_queries(node.get_versions(), 10);
}

TEST(SharedLayoutsTest, an_old_snapshot_keeps_its_rows_but_no_old_layout) {
  TestNode node(2);
  node.load_rows(500);
  const std::vector<ShardVersion> old_versions = node.get_versions();
  const std::weak_ptr<const Layout> old_layout = node.get_layouts().at(0).layout;
  node.load_rows(1000);
  EXPECT_TRUE(old_layout.expired());
  node.check_queries(old_versions, 20);
  node.check_queries(node.get_versions(), 20);
}

TEST(SharedLayoutsTest, a_damaged_partition_fails_only_the_shards_that_have_not_repaired_it) {
  TestNode node(3);
  node.load_rows(1000);
  get_cell_layout(node.get_layouts().at(0).layout).partitions.at(1).mark_damaged();
  for (size_t shard = 0; shard < node.shards.size(); ++shard) {
    MirroredIndex& rows = *node.shards[shard];
    EXPECT_EQ(node.engine.search({rows.index.get_snapshot()}, {{}}).error().code, ErrorCode::kUnavailable);
    const auto damaged_rows = rows.index.find_damaged_rows();
    EXPECT_LT(damaged_rows.size(), 400);
    for (const auto& [id, version] : damaged_rows) {
      const ReferenceRow& row = rows.reference.at(id);
      rows.index.put({id, row.values, row.vector, row.metadata});
    }
    rows.index.publish();
    node.check_queries(std::array{node.get_version(shard)}, 5);
    node.finish_maintenance();
  }
  for (const LayoutView& view : node.get_layouts()) {
    EXPECT_FALSE(get_cell_layout(view.layout).is_damaged());
  }
  node.check_queries(node.get_versions(), 10);
}

TEST(SharedLayoutsTest, small_layouts_are_merged_during_a_large_merge) {
  TestNode node(2);
  node.load_rows(4000);
  for (size_t row = 4000; row < 6000; ++row) {
    node.put_row(0, row);
  }
  ShardIndex& index = node.shards[0]->index;
  for (size_t flush = 0; flush < 15; ++flush) {
    for (size_t row = 0; row < 40; ++row) {
      node.put_row(0, 6000 + 40 * flush + row);
    }
    index.publish();
    while (index.run_maintenance_step(MaintenanceScope::kLight)) {
    }
    ASSERT_TRUE(index.has_heavy_job());
    ASSERT_LE(node.get_layouts().size(), 3);
  }
}

TEST(SharedLayoutsTest, a_search_of_one_small_shard_scores_few_rows_of_the_others) {
  TestNode node(100);
  node.load_rows(200);
  const ShardVersion version = node.get_version(42);
  const IndexQuery query{.vector = node.corpus.generate_query()};
  EXPECT_EQ(node.engine.search({version.snapshot}, {query}).value()[0],
            search_reference(version.reference, query, node.corpus.get_scorer()));
  node.engine.stop();
  EXPECT_LE(node.engine.get_statistics().candidate_count, 200);
}

TEST(SharedLayoutsTest, indexes_of_different_spaces_share_nothing) {
  TestNode node(1);
  node.load_rows(500);
  ShardIndex other(SpaceId{2}, node.options);
  other.set_scorer(node.corpus.get_scorer());
  EXPECT_TRUE(other.get_snapshot()->get_layouts().empty());
}

}  // namespace
}  // namespace driftless
