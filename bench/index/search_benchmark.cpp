// Measures the index alone on the mixed profile of `driftless bench`, and checks it against the exhaustive
// scan. Prints one JSON line per workload and load level.
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <deque>
#include <fstream>
#include <latch>
#include <random>
#include <semaphore>
#include <set>

#include "benchmark/query_generator.h"
#include "common/concurrency/parallel.h"
#include "common/elapsed_time.h"
#include "embedding/embedder.h"
#include "embedding/model/model_builder.h"
#include "index/layout/layout.h"
#include "index/layout/layout_registry.h"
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
  size_t label_stride = 1;
  std::vector<std::string> workloads = {"mixed"};
  std::vector<size_t> concurrencies = {96};
  std::vector<double> rates;
  size_t query_count = 6000;
  size_t thread_count = get_core_count();
  std::string kernel = "auto";
  bool is_exhaustive = false;
  bool has_separate_layouts = false;
  size_t searched_shard_count = SIZE_MAX;
  std::vector<std::string> thresholds = {"none"};
  size_t check_count = 128;
  ShardIndexOptions index{.defers_layouts_during_load = false};
};

using Snapshots = std::vector<IndexSnapshotPointer>;

// Either a closed loop with this many queries in flight, or Poisson arrivals at this rate.
struct LoadLevel {
  size_t concurrency = 0;
  double rate = 0;
};

// The vectors of all passages, concatenated.
struct CorpusVectors {
  std::string_view get_vector(size_t row) const {
    return {&bytes[offsets[row]], offsets[row + 1] - offsets[row]};
  }

  std::vector<char> bytes;
  std::vector<size_t> offsets;
};

template <typename Element>
bool read_elements(const std::filesystem::path& path, std::vector<Element>& elements, size_t count) {
  elements.resize(count);
  return std::ifstream(path)
      .read(reinterpret_cast<char*>(elements.data()), std::span(elements).size_bytes())
      .good();
}

template <typename Element>
void write_elements(const std::filesystem::path& path, const std::vector<Element>& elements) {
  std::ofstream(path).write(reinterpret_cast<const char*>(elements.data()), std::span(elements).size_bytes());
}

CorpusVectors embed_corpus(const Arguments& arguments, const Corpus& corpus, const Embedder& embedder) {
  const std::filesystem::path offset_path = arguments.vector_cache.string() + ".offsets";
  if (CorpusVectors cached; read_elements(offset_path, cached.offsets, arguments.corpus.passage_count + 1) &&
                            read_elements(arguments.vector_cache, cached.bytes, cached.offsets.back())) {
    return cached;
  }
  std::vector<EncodedVector> vectors(arguments.corpus.passage_count);
  run_in_parallel(vectors.size(), 4096, [&](size_t first_row, size_t row_count) {
    for (size_t row = first_row; row < first_row + row_count; ++row) {
      vectors[row] = embedder.embed_passages({{corpus.generate_text(row)}}).front();
    }
  });
  CorpusVectors result{.offsets = {0}};
  for (const EncodedVector& vector : vectors) {
    result.bytes.insert(result.bytes.end(), vector.begin(), vector.end());
    result.offsets.push_back(result.bytes.size());
  }
  if (!arguments.vector_cache.empty()) {
    write_elements(arguments.vector_cache, result.bytes);
    write_elements(offset_path, result.offsets);
  }
  return result;
}

double get_processor_seconds() {
  return static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
}

void load_shards(const Corpus& corpus, const CorpusVectors& vectors, size_t label_stride,
                 std::deque<ShardIndex>& shards) {
  const size_t row_count = vectors.offsets.size() - 1;
  run_in_parallel(shards.size(), 1, [&](size_t shard, size_t) {
    shards[shard].reserve(row_count / shards.size());
    // A contract is a document, so it lies on one shard.
    for (size_t first_row = shard * kPassagesPerContract; first_row < row_count;
         first_row += shards.size() * kPassagesPerContract) {
      const auto attributes = std::make_shared<const RowAttributes>(
          extract_attributes(corpus.generate_labels(first_row * label_stride).format_metadata()));
      for (size_t row = first_row; row < std::min(row_count, first_row + kPassagesPerContract); ++row) {
        shards[shard].put_rows(
            std::array{PreparedRow{Corpus::format_id(row), {row, row}, vectors.get_vector(row), attributes}});
      }
    }
  });
}

// Returns the snapshots of the first searched_count shards.
Snapshots publish_shards(std::deque<ShardIndex>& shards, size_t searched_count) {
  Snapshots snapshots;
  for (ShardIndex& shard : shards) {
    shard.publish();
    snapshots.push_back(shard.get_snapshot());
  }
  snapshots.resize(std::min(snapshots.size(), searched_count));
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
        std::this_thread::sleep_for(std::chrono::milliseconds(5));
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
    queries.push_back({embedder.embed_verified({{query.text}}, TextRole::kQuery).value().front(), query.k,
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

std::vector<IndexHits> search_all(const Snapshots& snapshots, std::span<const IndexQuery> queries) {
  ScanEngine engine({.thread_count = get_core_count(), .max_queueing_delay = Duration::max()});
  return run_queries(engine, snapshots, queries, {.concurrency = 128}).hits;
}

struct Workload {
  std::string name;
  std::vector<IndexQuery> queries;
  std::vector<IndexHits> expected;  // Of the first queries, from snapshots without layouts.
};

// Gives the queries the max_distance that the mode names.
Workload apply_threshold(Workload workload, std::string_view mode, const Snapshots& snapshots) {
  if (mode == "none") {
    return workload;
  }
  std::vector<IndexHits> results = search_all(snapshots, workload.queries);
  for (size_t index = 0; index < results.size(); ++index) {
    IndexQuery& query = workload.queries[index];
    const IndexHits& hits = results[index];
    query.max_distance = hits.empty() ? 0 : (mode == "best" ? hits.front() : hits.back()).distance;
    if (index < workload.expected.size()) {
      std::erase_if(workload.expected[index],
                    [&](const IndexHit& hit) { return hit.distance > query.max_distance; });
    }
  }
  return workload;
}

// Returns false if an answer differs from the expected one.
bool measure_workload(const Workload& workload, std::string_view mode, LoadLevel load,
                      const Arguments& arguments, const Snapshots& snapshots) {
  ScanEngine engine({arguments.thread_count, arguments.index.instruction_set, Duration::max()});
  const auto query_count = static_cast<double>(workload.queries.size());
  const TimePoint start = Clock::now();
  const double start_processor_seconds = get_processor_seconds();
  auto [hits, latencies_ms] = run_queries(engine, snapshots, workload.queries, load);
  const double processor_seconds = get_processor_seconds() - start_processor_seconds;
  const double queries_per_s = query_count / get_elapsed_seconds(start);
  const bool is_exact = std::equal(workload.expected.begin(), workload.expected.end(), hits.begin());

  std::ranges::sort(latencies_ms);
  const ScanStatistics statistics = engine.get_statistics();
  const auto get_percent = [&](uint64_t count) {
    return 100.0 * static_cast<double>(count) / query_count /
           static_cast<double>(arguments.corpus.passage_count);
  };
  std::vector<double> stage_percents(statistics.stage_pair_counts.size());
  std::ranges::transform(statistics.stage_pair_counts, stage_percents.begin(), get_percent);
  fmt::print(
      R"({{"workload":"{}","threshold":"{}","concurrency":{},"per_s":{:.0f},"task_us":{:.0f},)"
      R"("processor_us":{:.0f},"p50_ms":{:.2f},)"
      R"("p99_ms":{:.2f},"scanned_percent":{:.2f},"stage_percents":[{:.2f}],"candidate_percent":{:.3f},"exact":{}}})"
      "\n",
      workload.name, mode, load.concurrency, queries_per_s,
      std::chrono::duration<double, std::micro>(statistics.task_time).count() / query_count,
      1e6 * processor_seconds / query_count, latencies_ms[hits.size() / 2],
      latencies_ms[hits.size() * 99 / 100], get_percent(statistics.scanned_pair_count),
      fmt::join(stage_percents, ","), get_percent(statistics.candidate_count), is_exact);
  std::fflush(stdout);
  return is_exact;
}

bool run_benchmark(const Arguments& arguments) {
  const Corpus corpus = Corpus::load(arguments.files, arguments.corpus).value();
  const Embedder embedder(load_model_or_default(arguments.model).value());
  LayoutRegistry registry;
  ShardIndexOptions options = arguments.index;
  options.layout_registry = arguments.has_separate_layouts ? nullptr : &registry;
  std::deque<ShardIndex> shards;
  for (size_t shard = 0; shard < arguments.shard_count; ++shard) {
    shards.emplace_back(SpaceId{1}, options).set_scorer(embedder.get_bundle()->get_scorer());
  }
  load_shards(corpus, embed_corpus(arguments, corpus, embedder), arguments.label_stride, shards);
  std::vector<Workload> workloads;
  for (const std::string& name : arguments.workloads) {
    Workload& workload = workloads.emplace_back(
        Workload{name, generate_queries(corpus, embedder, parse_workload(name), arguments.query_count)});
    workload.expected =
        search_all(publish_shards(shards, arguments.searched_shard_count),
                   std::span(workload.queries).first(std::min(arguments.check_count, arguments.query_count)));
  }
  if (!arguments.is_exhaustive) {
    const TimePoint start = Clock::now();
    const double start_processor_seconds = get_processor_seconds();
    publish_shards(shards, arguments.searched_shard_count);
    build_layouts(shards);
    // The last merges wait until the measured write rate has fallen.
    std::this_thread::sleep_for(std::chrono::seconds(1));
    build_layouts(shards);
    fmt::print(stderr, "built layouts in {:.1f} s on {} cores, with {:.1f} s of processor time\n",
               get_elapsed_seconds(start), get_core_count(),
               get_processor_seconds() - start_processor_seconds);
  }
  std::vector<LoadLevel> levels;
  std::ranges::transform(arguments.concurrencies, std::back_inserter(levels),
                         [](size_t count) { return LoadLevel{count}; });
  std::ranges::transform(arguments.rates, std::back_inserter(levels),
                         [](double rate) { return LoadLevel{.rate = rate}; });
  const Snapshots snapshots = publish_shards(shards, arguments.searched_shard_count);
  std::set<LayoutPointer> layouts;
  double size_bytes = 0;
  for (const IndexSnapshotPointer& snapshot : snapshots) {
    for (const LayoutView& view : snapshot->get_layouts()) {
      size_bytes +=
          layouts.insert(view.layout).second ? static_cast<double>(view.layout->get_size_bytes()) : 0;
    }
  }
  fmt::print(stderr, "{} layouts take {:.1f} bytes a row\n", layouts.size(),
             size_bytes / static_cast<double>(arguments.corpus.passage_count));
  bool is_exact = true;
  for (const Workload& workload : workloads) {
    for (const std::string& mode : arguments.thresholds) {
      const Workload limited = apply_threshold(workload, mode, snapshots);
      for (const LoadLevel load : levels) {
        is_exact &= measure_workload(limited, mode, load, arguments, snapshots);
      }
    }
  }
  return is_exact;
}

}  // namespace
}  // namespace driftless

int main(int argc, char** argv) {
  driftless::Arguments arguments;
  CLI::App app("Measures the index alone");
  app.add_option("FILE", arguments.files, "Passage files to splice")->required()->check(CLI::ExistingFile);
  app.add_option("--model", arguments.model, "The embedding model")->check(CLI::ExistingFile);
  app.add_option("--vector-cache", arguments.vector_cache,
                 "File that keeps the vectors of this corpus and model between runs");
  app.add_option("--count", arguments.corpus.passage_count, "Passages in the corpus");
  app.add_option("--shards", arguments.shard_count, "Split the passages over this many indexes");
  app.add_option("--searched-shards", arguments.searched_shard_count, "Search only this many of them");
  app.add_flag("--separate-layouts", arguments.has_separate_layouts, "Give each shard layouts of its own");
  app.add_option("--max-layout-share", arguments.index.max_layout_share,
                 "Of all rows, for layouts above 7 million");
  app.add_option("--label-stride", arguments.label_stride,
                 "Give the rows the metadata that they would have among this many times the shards");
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
  app.add_option("--thresholds", arguments.thresholds,
                 "Each query's max_distance: none, its kth or its best distance")
      ->delimiter(',')
      ->check(CLI::IsMember({"none", "kth", "best"}));
  app.add_option("--check-count", arguments.check_count, "Answers to compare with the exhaustive scan");
  app.add_option("--partition-tile-count", arguments.index.cells.partition_tile_count, "Tiles per partition");
  CLI11_PARSE(app, argc, argv);
  const auto instruction_set = driftless::parse_instruction_set(arguments.kernel);
  if (!instruction_set) {
    fmt::print(stderr, "{}\n", instruction_set.error().message);
    return 2;
  }
  arguments.index.instruction_set = *instruction_set;
  return driftless::run_benchmark(arguments) ? 0 : 1;
}
