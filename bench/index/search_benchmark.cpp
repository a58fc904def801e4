// Measures the index alone on the mixed profile of `driftless bench`, and checks it against the exhaustive
// scan. Prints one JSON line per workload and load level.
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <fstream>
#include <latch>
#include <random>
#include <semaphore>

#include "benchmark/query_generator.h"
#include "common/concurrency/parallel.h"
#include "common/elapsed_time.h"
#include "embedding/embedder.h"
#include "embedding/model/model_builder.h"
#include "index/scan_engine.h"
#include "index/shard_index.h"

namespace driftless {
namespace {

struct Arguments {
  std::vector<std::filesystem::path> files;
  std::filesystem::path model;
  std::filesystem::path vector_cache;
  CorpusOptions corpus{.passage_count = 5'000'000, .profile = Profile::kMixed};
  size_t shard_count = 1;
  std::vector<std::string> workloads = {"mixed"};
  std::vector<size_t> concurrencies = {96};
  std::vector<double> rates;
  size_t query_count = 6000;
  size_t thread_count = get_core_count();
  std::string kernel = "auto";
  bool is_exhaustive = false;
  bool knows_threshold = false;
  size_t check_count = 128;
  ShardIndexOptions index{.min_pruned_row_count = 0, .defers_layouts_during_load = false};
};

using Snapshots = std::vector<IndexSnapshotPointer>;

// Either a closed loop with this many queries in flight, or Poisson arrivals at this rate.
struct LoadLevel {
  size_t concurrency = 0;
  double rate = 0;
};

std::vector<Code> embed_corpus(const Arguments& arguments, const Corpus& corpus, const Embedder& embedder) {
  std::vector<Code> codes(arguments.corpus.passage_count);
  const auto size_bytes = static_cast<std::streamsize>(std::span(codes).size_bytes());
  if (!std::ifstream(arguments.vector_cache).read(reinterpret_cast<char*>(codes.data()), size_bytes)) {
    run_in_parallel(codes.size(), 4096, [&](size_t first_row, size_t row_count) {
      for (size_t row = first_row; row < first_row + row_count; ++row) {
        codes[row] = embedder.embed_text(corpus.generate_text(row));
      }
    });
    std::ofstream(arguments.vector_cache).write(reinterpret_cast<const char*>(codes.data()), size_bytes);
  }
  return codes;
}

void load_shards(const Corpus& corpus, std::span<const Code> codes, std::deque<ShardIndex>& shards) {
  run_in_parallel(shards.size(), 1, [&](size_t shard, size_t) {
    shards[shard].reserve(codes.size() / shards.size());
    std::string metadata;
    RowTermsPointer terms;
    for (size_t row = shard; row < codes.size(); row += shards.size()) {
      if (std::string next_metadata = corpus.generate_labels(row).format_metadata();
          next_metadata != metadata) {
        metadata = std::move(next_metadata);
        terms = std::make_shared<const RowTerms>(extract_terms(metadata));
      }
      shards[shard].put_rows(std::array{PreparedRow{Corpus::format_id(row), {row, row, codes[row]}, terms}});
    }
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

// Throws std::invalid_argument for an unknown part.
QueryOptions parse_workload(const std::string& workload) {
  QueryOptions options;
  for (const std::string& part : std::vector<std::string>(absl::StrSplit(workload, '+'))) {
    if (const auto* kind = std::ranges::find(kQueryKindNames, part); kind != kQueryKindNames.end()) {
      options.mix.resize(kQueryKindNames.size());
      options.mix[kind - kQueryKindNames.begin()] = 1;
    } else if (const auto* filter = std::ranges::find(kFilterKindNames, part);
               filter != kFilterKindNames.end()) {
      options.filter_kind = static_cast<FilterKind>(filter - kFilterKindNames.begin());
    } else if (part.starts_with('k')) {
      options.k = std::stoul(part.substr(1));
    } else if (part != "mixed") {
      options.selectivity_range.fill(std::stod(part));
    }
  }
  return options;
}

std::vector<IndexQuery> generate_queries(const Corpus& corpus, const Embedder& embedder,
                                         const QueryOptions& options, size_t query_count) {
  std::vector<IndexQuery> queries;
  while (queries.size() < query_count) {
    const BenchmarkQuery query = generate_query(corpus, options, queries.size());
    queries.push_back({embedder.embed_text(query.text), query.k,
                       std::make_shared<Filter>(parse_filter_text(query.filter.format_json()).value())});
  }
  return queries;
}

struct Answers {
  std::vector<IndexHits> hits;
  std::vector<double> latencies_ms;
};

Answers run_queries(ScanEngine& engine, const Snapshots& snapshots, std::span<const IndexQuery> queries,
                    LoadLevel load) {
  Answers answers{std::vector<IndexHits>(queries.size()), std::vector<double>(queries.size())};
  std::counting_semaphore<> free_slots(
      static_cast<ptrdiff_t>(load.rate > 0 ? queries.size() : load.concurrency));
  std::latch unfinished(std::ssize(queries));
  std::mt19937_64 random(1);
  TimePoint start = Clock::now();
  for (size_t index = 0; index < queries.size(); ++index) {
    while (!free_slots.try_acquire_for(std::chrono::milliseconds(1))) {
    }
    start =
        load.rate > 0
            ? start + Duration(static_cast<int64_t>(1e9 * std::exponential_distribution(load.rate)(random)))
            : Clock::now();
    std::this_thread::sleep_until(start);
    engine.submit(snapshots, {queries[index]}, TimePoint::max(),
                  [&, index, start](size_t, Result<IndexHits> hits) {
                    answers.hits[index] = std::move(hits.value());
                    answers.latencies_ms[index] = 1000 * get_elapsed_seconds(start);
                    free_slots.release();
                    unfinished.count_down();
                  });
  }
  unfinished.wait();
  engine.stop();
  return answers;
}

// Returns false if an answer differs from that of exhaustive_snapshots, which have no layouts.
bool measure_workload(const std::string& workload, std::vector<IndexQuery> queries,
                      const Arguments& arguments, const Snapshots& snapshots,
                      const Snapshots& exhaustive_snapshots) {
  const auto search_all = [&](const Snapshots& searched, size_t query_count) {
    ScanEngine engine({.thread_count = get_core_count(), .max_queueing_delay = Duration::max()});
    return run_queries(engine, searched, std::span(queries).first(query_count), {.concurrency = 128}).hits;
  };
  const std::vector<IndexHits> expected =
      search_all(exhaustive_snapshots, std::min(arguments.check_count, queries.size()));
  for (size_t index = 0;
       const IndexHits& hits : search_all(snapshots, arguments.knows_threshold ? queries.size() : 0)) {
    queries[index++].max_distance = hits.empty() ? 0 : hits.back().distance;
  }
  std::vector<LoadLevel> levels;
  std::ranges::transform(arguments.concurrencies, std::back_inserter(levels),
                         [](size_t count) { return LoadLevel{count}; });
  std::ranges::transform(arguments.rates, std::back_inserter(levels),
                         [](double rate) { return LoadLevel{.rate = rate}; });
  return std::ranges::all_of(levels, [&](LoadLevel load) {
    constexpr size_t kMaxQueriesPerSlot = 200;
    ScanEngine engine({arguments.thread_count, arguments.index.instruction_set, Duration::max()});
    const size_t query_count =
        load.rate > 0 ? queries.size() : std::min(queries.size(), kMaxQueriesPerSlot * load.concurrency);
    const TimePoint start = Clock::now();
    auto [hits, latencies_ms] = run_queries(engine, snapshots, std::span(queries).first(query_count), load);
    const double queries_per_s = static_cast<double>(query_count) / get_elapsed_seconds(start);
    const auto [expected_end, actual_end] = std::ranges::mismatch(expected, hits);
    const bool is_exact = expected_end == expected.end() || actual_end == hits.end();

    std::ranges::sort(latencies_ms);
    const ScanStatistics statistics = engine.get_statistics();
    const auto get_percent = [&](uint64_t count) {
      return 100.0 * static_cast<double>(count) /
             static_cast<double>(query_count * arguments.corpus.passage_count);
    };
    std::vector<double> stage_percents(statistics.stage_pair_counts.size());
    std::ranges::transform(statistics.stage_pair_counts, stage_percents.begin(), get_percent);
    fmt::print(R"({{"workload":"{}","concurrency":{},"per_s":{:.0f},"p50_ms":{:.1f},"p99_ms":{:.1f},)"
               R"("scanned_percent":{:.2f},"stage_percents":[{:.1f}],"candidate_percent":{:.3f},"exact":{}}})"
               "\n",
               workload, load.concurrency, queries_per_s, latencies_ms[query_count / 2],
               latencies_ms[query_count * 99 / 100], get_percent(statistics.scanned_pair_count),
               fmt::join(stage_percents, ","), get_percent(statistics.candidate_count), is_exact);
    std::fflush(stdout);
    return is_exact;
  });
}

bool run_benchmark(const Arguments& arguments) {
  const Corpus corpus = Corpus::load(arguments.files, arguments.corpus).value();
  const Embedder embedder(load_model_or_default(arguments.model).value());
  std::deque<ShardIndex> shards;
  for (size_t shard = 0; shard < arguments.shard_count; ++shard) {
    shards.emplace_back(SpaceId{1}, arguments.index);
  }
  load_shards(corpus, embed_corpus(arguments, corpus, embedder), shards);
  const Snapshots exhaustive_snapshots = publish_shards(shards);
  if (!arguments.is_exhaustive) {
    const TimePoint start = Clock::now();
    build_layouts(shards);
    fmt::print(stderr, "built layouts in {:.1f} s on {} cores\n", get_elapsed_seconds(start),
               get_core_count());
  }
  return std::ranges::all_of(arguments.workloads, [&](const std::string& workload) {
    return measure_workload(
        workload, generate_queries(corpus, embedder, parse_workload(workload), arguments.query_count),
        arguments, publish_shards(shards), exhaustive_snapshots);
  });
}

}  // namespace
}  // namespace driftless

int main(int argc, char** argv) {
  driftless::Arguments arguments;
  CLI::App app("Measures the index alone");
  app.add_option("FILE", arguments.files, "Passage files to splice")->required()->check(CLI::ExistingFile);
  app.add_option("--model", arguments.model, "The embedding model")->check(CLI::ExistingFile);
  app.add_option("--code-cache", arguments.vector_cache,
                 "File that keeps the codes of this corpus and model between runs");
  app.add_option("--count", arguments.corpus.passage_count, "Passages in the corpus");
  app.add_option("--shards", arguments.shard_count, "Split the passages over this many indexes");
  app.add_option(
         "--workloads", arguments.workloads,
         "Each is `mixed`, or parts joined by +: query kinds, a filter kind, a selectivity, and k as in k100")
      ->delimiter(',');
  app.add_option("--concurrency", arguments.concurrencies, "Queries in flight of each closed-loop run")
      ->delimiter(',');
  app.add_option("--rate", arguments.rates, "Queries per second of each open-loop run")->delimiter(',');
  app.add_option("--query-count", arguments.query_count, "Queries per run");
  app.add_option("--threads", arguments.thread_count, "Scan threads");
  app.add_option("--kernel", arguments.kernel, "auto, avx512-vnni, avx2 or portable");
  app.add_flag("--exhaustive", arguments.is_exhaustive, "Build no layouts");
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
