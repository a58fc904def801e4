// Measures the index alone, on codes from `driftless model embed`, and checks it against the exhaustive scan.
// Prints one JSON line per query file and batch size.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <fstream>
#include <future>

#include "common/parallel.h"
#include "index/scan_engine.h"
#include "index/shard_index.h"

namespace driftless {
namespace {

struct Arguments {
  std::string corpus_path;
  std::vector<std::string> query_paths;
  size_t row_count = std::numeric_limits<size_t>::max();
  size_t shard_count = 1;
  size_t identical_count = 0;
  std::vector<size_t> batch_sizes = {128};
  size_t query_count = 2048;
  uint32_t k = 10;
  size_t filter_modulus = 1;
  std::string kernel = "auto";
  bool exhaustive = false;
  bool knows_threshold = false;
  size_t check_count = 128;
  ShardIndexOptions index{.min_pruned_row_count = 0, .defers_layouts_during_load = false};
};

using Snapshots = std::vector<IndexSnapshotPointer>;

double get_elapsed_s(TimePoint start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

template <typename Visitor>
void visit_codes(const std::string& path, size_t max_count, const Visitor& visit) {
  std::ifstream file(path, std::ios::binary);
  Code code;
  for (size_t index = 0; index < max_count && file.read(reinterpret_cast<char*>(code.data()), code.size());
       ++index) {
    visit(index, code);
  }
}

void load_rows(const Arguments& arguments, std::deque<ShardIndex>& shards) {
  Code first_code;
  visit_codes(arguments.corpus_path, arguments.row_count, [&](size_t row, const Code& code) {
    first_code = row == 0 ? code : first_code;
    const std::string metadata =
        fmt::format(R"({{"group":{}}})", row / arguments.shard_count % arguments.filter_modulus);
    shards[row % shards.size()].put({fmt::format("passage-{}", row),
                                     {row, row, row < arguments.identical_count ? first_code : code},
                                     metadata});
  });
}

Snapshots publish_shards(std::deque<ShardIndex>& shards) {
  Snapshots snapshots;
  for (ShardIndex& shard : shards) {
    shard.publish();
    snapshots.push_back(shard.get_snapshot());
  }
  return snapshots;
}

void build_layouts(std::deque<ShardIndex>& shards) {
  for (ShardIndex& shard : shards) {
    std::atomic<size_t> busy_count = 0;
    run_in_parallel(get_core_count(), 1, [&](size_t, size_t) {
      do {
        ++busy_count;
        while (shard.run_maintenance_step()) {
        }
        --busy_count;
        std::this_thread::sleep_for(std::chrono::microseconds(100));
      } while (busy_count > 0);
    });
  }
}

std::vector<IndexQuery> read_queries(const std::string& path, const Arguments& arguments) {
  std::vector<IndexQuery> queries;
  visit_codes(path, arguments.query_count, [&](size_t index, const Code& code) {
    IndexQuery& query = queries.emplace_back(IndexQuery{code, arguments.k});
    if (arguments.filter_modulus > 1) {
      query.filter =
          std::make_shared<Filter>(Filter{{{"group", {std::to_string(index % arguments.filter_modulus)}}}});
    }
  });
  return queries;
}

// Keeps batch_size queries in flight, as submissions of up to 8 like those of a gateway.
std::vector<IndexHits> search_in_batches(ScanEngine& engine, const Snapshots& snapshots,
                                         std::span<const IndexQuery> queries, size_t batch_size) {
  const size_t submission_size = std::clamp<size_t>(batch_size / 8, 1, 8);
  std::vector<IndexHits> hits(queries.size());
  std::deque<std::future<void>> in_flight;
  for (size_t first = 0; first < queries.size(); first += submission_size) {
    const auto part = queries.subspan(first, std::min(submission_size, queries.size() - first));
    if (in_flight.size() == batch_size / submission_size) {
      in_flight.front().wait();
      in_flight.pop_front();
    }
    std::promise<void> promise;
    in_flight.push_back(promise.get_future());
    engine.submit_batch(snapshots, {part.begin(), part.end()}, TimePoint::max(),
                        [&hits, first, promise = std::move(promise)](QueryResults results) mutable {
                          std::ranges::transform(results, &hits[first],
                                                 [](const auto& result) { return result.value(); });
                          promise.set_value();
                        });
  }
  std::ranges::for_each(in_flight, &std::future<void>::wait);
  return hits;
}

// Returns false if an answer differs from that of exhaustive_snapshots, which have no layouts.
bool measure_queries(const std::string& path, const Arguments& arguments, const Snapshots& snapshots,
                     const Snapshots& exhaustive_snapshots) {
  const ScanEngineOptions options{.thread_count = get_core_count(),
                                  .instruction_set = arguments.index.instruction_set,
                                  .max_queueing_delay = Duration::max()};
  std::vector<IndexQuery> queries = read_queries(path, arguments);
  ScanEngine reference_engine({.thread_count = get_core_count(), .max_queueing_delay = Duration::max()});
  const std::vector<IndexHits> expected =
      search_in_batches(reference_engine, exhaustive_snapshots,
                        std::span(queries).first(std::min(arguments.check_count, queries.size())), 96);
  if (arguments.knows_threshold) {
    for (size_t index = 0;
         const IndexHits& hits : search_in_batches(reference_engine, snapshots, queries, 96)) {
      queries[index++].max_distance = hits.back().distance;
    }
  }
  bool is_exact = true;
  for (const size_t batch_size : arguments.batch_sizes) {
    ScanEngine engine(options);
    const TimePoint start = Clock::now();
    const std::vector<IndexHits> hits = search_in_batches(engine, snapshots, queries, batch_size);
    const double queries_per_s = static_cast<double>(queries.size()) / get_elapsed_s(start);
    engine.stop();
    is_exact &= std::equal(expected.begin(), expected.end(), hits.begin());

    const ScanStatistics statistics = engine.get_statistics();
    const auto get_percent = [&](uint64_t count) {
      return 100.0 * static_cast<double>(count) /
             static_cast<double>(statistics.covered_pair_count + statistics.scanned_pair_count);
    };
    std::vector<double> stage_percents(statistics.stage_pair_counts.size());
    std::ranges::transform(statistics.stage_pair_counts, stage_percents.begin(), get_percent);
    fmt::print(
        R"({{"queries":"{}","batch":{},"queries_per_s":{:.0f},"latency_ms":{:.1f},"exhaustive_percent":{:.1f},)"
        R"("stage_percents":[{:.1f}],"candidate_percent":{:.3f},"exact":{}}})"
        "\n",
        std::filesystem::path(path).stem().string(), batch_size, queries_per_s,
        1000 * static_cast<double>(batch_size) / queries_per_s, get_percent(statistics.scanned_pair_count),
        fmt::join(stage_percents, ","), get_percent(statistics.candidate_count), is_exact);
    std::fflush(stdout);
  }
  return is_exact;
}

bool run_benchmark(const Arguments& arguments) {
  std::deque<ShardIndex> shards;
  for (size_t shard = 0; shard < arguments.shard_count; ++shard) {
    shards.emplace_back(SpaceId{1}, arguments.index);
  }
  load_rows(arguments, shards);
  const Snapshots exhaustive_snapshots = publish_shards(shards);
  if (!arguments.exhaustive) {
    const TimePoint start = Clock::now();
    build_layouts(shards);
    fmt::print(stderr, "built layouts in {:.1f} s on {} cores\n", get_elapsed_s(start), get_core_count());
  }
  return std::ranges::all_of(arguments.query_paths, [&](const std::string& path) {
    return measure_queries(path, arguments, publish_shards(shards), exhaustive_snapshots);
  });
}

}  // namespace
}  // namespace driftless

int main(int argc, char** argv) {
  driftless::Arguments arguments;
  CLI::App app("Measures the index on all cores of the affinity mask");
  app.add_option("CORPUS", arguments.corpus_path, "Codes of the passages")
      ->required()
      ->check(CLI::ExistingFile);
  app.add_option("QUERIES", arguments.query_paths, "Codes of queries")->required()->check(CLI::ExistingFile);
  app.add_option("--row-count", arguments.row_count, "Use only the first passages");
  app.add_option("--shards", arguments.shard_count, "Split the passages over this many indexes");
  app.add_option("--identical-count", arguments.identical_count, "Give the first passages one code");
  app.add_option("--batch", arguments.batch_sizes, "Queries in flight")->delimiter(',');
  app.add_option("--query-count", arguments.query_count, "Queries per measurement");
  app.add_option("--k", arguments.k, "Hits per query");
  app.add_option("--filter-modulus", arguments.filter_modulus,
                 "Filter each query to one passage in this many");
  app.add_option("--kernel", arguments.kernel, "auto, avx512-vnni, avx2 or portable");
  app.add_flag("--exhaustive", arguments.exhaustive, "Build no layouts");
  app.add_flag("--known-threshold", arguments.knows_threshold,
               "Give each query its k-th distance: the limit of seeding");
  app.add_option("--check-count", arguments.check_count, "Answers to compare with the exhaustive scan");
  app.add_option("--cluster-row-count", arguments.index.cluster_row_count, "Mean rows per cluster");
  CLI11_PARSE(app, argc, argv);
  const auto instruction_set = driftless::parse_instruction_set(arguments.kernel);
  if (!instruction_set) {
    fmt::print(stderr, "{}\n", instruction_set.error().message);
    return 2;
  }
  arguments.index.instruction_set = *instruction_set;
  return driftless::run_benchmark(arguments) ? 0 : 1;
}
