// Measures the attribute tables of one node alone: their memory, and the time to find the rows that a filter
// of the mixed profile accepts. Prints one JSON line for the tables, and one per kind of filter.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <deque>

#include "benchmark/filter_generator.h"
#include "benchmark/query_generator.h"
#include "common/concurrency/parallel.h"
#include "common/elapsed_time.h"
#include "index/scan/row_filter.h"
#include "index/shard_index.h"

namespace driftless {
namespace {

struct Arguments {
  std::vector<std::filesystem::path> files;
  size_t cluster_shard_count = 400;
  size_t node_shard_count = 100;
  size_t shard_row_count = 5000;
  size_t filter_count = 400;
  double selectivity = 0;
};

void load_shard(const Arguments& arguments, const Corpus& corpus, size_t shard, ShardIndex& index) {
  static constexpr Code kCode{};
  constexpr size_t kChunkRowCount = 1 << 18;
  for (size_t first_row = 0; first_row < arguments.shard_row_count; first_row += kChunkRowCount) {
    std::vector<RowAttributesPointer> attributes(
        std::min(kChunkRowCount, arguments.shard_row_count - first_row));
    run_in_parallel(attributes.size(), 256, [&](size_t first, size_t count) {
      for (size_t row = first; row < first + count; ++row) {
        const size_t passage = (first_row + row) * arguments.cluster_shard_count + shard;
        attributes[row] = std::make_shared<RowAttributes>(
            extract_attributes(corpus.generate_labels(passage).format_metadata()));
      }
    });
    for (size_t row = first_row; RowAttributesPointer & row_attributes : attributes) {
      index.put_rows(std::array{
          PreparedRow{std::to_string(row++), {}, view_code_bytes(kCode), std::move(row_attributes)}});
    }
  }
  index.publish();
}

// Returns the mean time of a filter. The caches are evicted after every few, as by a pass of the scan.
double measure_filter_seconds(std::span<const Filter> filters, const std::deque<ShardIndex>& shards) {
  constexpr size_t kFiltersPerPass = 4;
  static std::vector<uint64_t> evicting_words(size_t{8} << 20);
  std::vector<IndexSnapshotPointer> snapshots;
  std::vector<const SegmentView*> segments;
  for (const ShardIndex& shard : shards) {
    for (const SegmentView& view : snapshots.emplace_back(shard.get_snapshot())->get_segments()) {
      segments.push_back(&view);
    }
  }
  double seconds = 0;
  for (size_t index = 0; index < filters.size(); ++index) {
    if (index % kFiltersPerPass == 0) {
      std::ranges::for_each(evicting_words, [](uint64_t& word) { ++word; });
    }
    const TimePoint start = Clock::now();
    WorkCost cost{};
    RowFilter(filters[index], segments).build_bitmaps(cost, WorkCost::max());
    seconds += get_elapsed_seconds(start);
  }
  return seconds / static_cast<double>(filters.size());
}

void run_maintenance(std::deque<ShardIndex>& shards) {
  for (ShardIndex& shard : shards) {
    while (shard.run_maintenance_step()) {
    }
  }
}

void run_benchmark(const Arguments& arguments) {
  const Corpus corpus = Corpus::load(arguments.files, {.passage_count = arguments.cluster_shard_count *
                                                                        arguments.shard_row_count,
                                                       .profile = Profile::kMixed})
                            .value();
  std::deque<ShardIndex> shards;
  const TimePoint load_start = Clock::now();
  for (size_t shard = 0; shard < arguments.node_shard_count; ++shard) {
    const ShardIndexOptions options{.defers_layouts_during_load = false};
    load_shard(arguments, corpus, shard, shards.emplace_back(SpaceId{1}, options));
  }
  const double load_seconds = get_elapsed_seconds(load_start);
  run_maintenance(shards);
  double size_bytes = 0;
  for (const ShardIndex& shard : shards) {
    for (const IndexSnapshotPointer snapshot = shard.get_snapshot();
         const SegmentView& view : snapshot->get_segments()) {
      for (const AttributeIndex::Part& part : view.attributes->get_parts()) {
        size_bytes += static_cast<double>(part.table->get_size_bytes());
      }
    }
  }
  fmt::print("{{\"bytes_per_row\":{:.1f},\"load_s\":{:.2f},\"merge_s\":{:.2f}}}\n",
             size_bytes / static_cast<double>(shards.size() * arguments.shard_row_count), load_seconds,
             get_elapsed_seconds(load_start) - load_seconds);
  for (size_t kind = 1; kind < kFilterKindNames.size(); ++kind) {
    std::vector<Filter> filters;
    while (filters.size() < arguments.filter_count) {
      QueryOptions options{.filter_kind = static_cast<FilterKind>(kind)};
      if (arguments.selectivity > 0) {
        options.selectivity_range.fill(arguments.selectivity);
      }
      filters.push_back(
          parse_filter_text(generate_query(corpus, options, filters.size()).filter.format_json()).value());
    }
    const double first_seconds = measure_filter_seconds(filters, shards);
    run_maintenance(shards);
    fmt::print("{{\"filter\":\"{}\",\"us\":{:.0f},\"us_after_maintenance\":{:.0f}}}\n",
               kFilterKindNames[kind], 1e6 * first_seconds, 1e6 * measure_filter_seconds(filters, shards));
  }
}

}  // namespace
}  // namespace driftless

int main(int argc, char** argv) {
  driftless::Arguments arguments;
  CLI::App app("Measures the attribute tables of one node alone");
  app.add_option("FILE", arguments.files, "Passage files to splice")->required()->check(CLI::ExistingFile);
  app.add_option("--cluster-shards", arguments.cluster_shard_count,
                 "Shards that share each contract's passages");
  app.add_option("--node-shards", arguments.node_shard_count, "Shards on the node");
  app.add_option("--rows", arguments.shard_row_count, "Passages per shard");
  app.add_option("--filter-count", arguments.filter_count, "Filters per measurement");
  app.add_option("--selectivity", arguments.selectivity,
                 "The share that each filter accepts (default: mixed)");
  CLI11_PARSE(app, argc, argv);
  driftless::run_benchmark(arguments);
  return 0;
}
