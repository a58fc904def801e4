
#include <CLI/CLI.hpp>
#include <iostream>

#include "benchmark/benchmark_run.h"
#include "benchmark/corpus_writer.h"
#include "cli/client_options.h"
#include "cli/commands.h"
#include "common/json.h"
#include "embedding/model_builder.h"

namespace driftless {
namespace {

struct BenchArguments {
  std::vector<std::filesystem::path> files;
  CorpusOptions corpus;
  uint64_t begin = 0;
  std::optional<uint64_t> end;
  uint64_t query_count = 1000;
  std::filesystem::path model;
  ClientOptions client;
  LoadOptions load;
  RunOptions run;
};

Status print_corpus(const Corpus& corpus, const BenchArguments& arguments) {
  const Result<CorpusSummary> summary = write_corpus(
      corpus, arguments.begin, arguments.end.value_or(arguments.corpus.passage_count), std::cout);
  DRIFTLESS_RETURN_IF_ERROR(summary);
  const auto divisor = static_cast<double>(std::max<uint64_t>(1, summary->passage_count));
  fmt::print(stderr, "{} passages, {:.0f} bytes of text on average, {} exact duplicates ({:.4f}%)\n",
             summary->passage_count, static_cast<double>(summary->text_bytes) / divisor,
             summary->duplicate_count, 100 * static_cast<double>(summary->duplicate_count) / divisor);
  return {};
}

Status print_sources(const Corpus& corpus, const BenchArguments& /*arguments*/) {
  for (size_t index = 0; index < corpus.get_source_count(); ++index) {
    fmt::print("{}\n", format_passage_line({fmt::format("source-{}", index), corpus.get_source_text(index)}));
  }
  return {};
}

Status print_queries(const Corpus& corpus, const BenchArguments& arguments) {
  for (uint64_t index = 0; index < arguments.query_count; ++index) {
    const BenchmarkQuery query = generate_query(corpus, arguments.load.queries, index);
    fmt::print("{}\n", format_passage_line({fmt::format("query-{}", index), query.text}));
  }
  return {};
}

Status run_load(const Corpus& corpus, const BenchArguments& arguments) {
  const Result<ModelBundlePointer> bundle = load_model_or_default(arguments.model);
  DRIFTLESS_RETURN_IF_ERROR(bundle);
  const Result<ClientCredentials> credentials = load_credentials(arguments.client);
  DRIFTLESS_RETURN_IF_ERROR(credentials);
  LoadOptions load = arguments.load;
  load.tls = credentials->tls;
  load.headers = credentials->headers;
  const Result<RunReport> report = run_benchmark(corpus, Embedder(*bundle), load, arguments.run);
  DRIFTLESS_RETURN_IF_ERROR(report);
  fmt::print("{}\n", boost::json::serialize(report->json));
  return report->status;
}

// Adds a subcommand that takes the options that define a corpus, and runs action on that corpus.
CLI::App& add_corpus_command(CLI::App& parent, const std::string& name, const std::string& description,
                             const std::shared_ptr<BenchArguments>& arguments,
                             Status (*action)(const Corpus&, const BenchArguments&)) {
  CLI::App& command = *parent.add_subcommand(name, description);
  command.option_defaults()->always_capture_default();
  command.add_option("FILE", arguments->files, "Passage files to splice, in the same order every time")
      ->required();
  command.add_option("--count", arguments->corpus.passage_count, "Passages in the corpus")
      ->check(CLI::PositiveNumber);
  command.add_option("--seed", arguments->corpus.seed, "Seed of the corpus");
  command.add_option("--identical-count", arguments->corpus.identical_count,
                     "Give the first this many passages one text");
  command.callback([arguments, action] {
    exit_on_error(Corpus::load(arguments->files, arguments->corpus).and_then([&](const Corpus& corpus) {
      return action(corpus, *arguments);
    }));
  });
  return command;
}

void add_query_options(CLI::App& command, QueryOptions& options) {
  command.add_option("--query-seed", options.seed, "Seed of the queries and the schedule");
  command.add_option("--mix", options.mix, "Weights of keyword, pasted-clause and off-topic queries")
      ->delimiter(',')
      ->check(CLI::NonNegativeNumber)
      ->default_str("45,45,10");
}

void add_run_options(CLI::App& command, BenchArguments& arguments) {
  LoadOptions& load = arguments.load;
  RunOptions& run = arguments.run;
  const auto add_positive = [&](const std::string& name, auto& value, const std::string& description) {
    return command.add_option(name, value, description)->check(CLI::PositiveNumber);
  };
  const auto add_non_negative = [&](const std::string& name, auto& value, const std::string& description) {
    command.add_option(name, value, description)->check(CLI::NonNegativeNumber);
  };
  load.urls = {arguments.client.url};
  add_credential_options(command, arguments.client);
  command.add_option("--url", load.urls, "Gateways, separated by commas")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--model", arguments.model, "The cluster's model, for checking answers");
  add_positive("--rate", run.rates, "Searches per second; a comma-separated list runs one step for each")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_positive("--duration", run.duration_s, "Seconds per step");
  add_non_negative("--warmup", run.warmup_s, "Seconds of unreported load before the first step");
  add_positive("--window", run.window_s, "Seconds per reported window");
  add_non_negative("--timeline-step", run.timeline_step_s, "Seconds per point of a timeline for plots");
  command.add_flag("--find-capacity", run.find_capacity,
                   "Starting at --rate, find the highest rate with 99.9% full answers within --max-p99-ms");
  add_positive("--max-p99-ms", run.max_p99_ms, "The latency objective");
  add_non_negative("--write-rate", run.writes_per_s,
                   "Inserts, edits and deletes per second; undone at the end");
  add_non_negative("--burst-rate", run.burst_writes_per_s, "Writes per second during the burst");
  add_non_negative("--burst-start", run.burst_start_s, "Seconds from the first step to the burst");
  add_non_negative("--burst-duration", run.burst_duration_s, "Seconds that the burst lasts");
  add_query_options(command, load.queries);
  add_positive("--k", load.queries.k, "Hits per search");
  const std::map<std::string, FilterField> fields = {
      {"none", FilterField::kNone}, {"matter", FilterField::kMatter}, {"office", FilterField::kOffice}};
  command
      .add_option("--filter-field", load.queries.filter_field,
                  "Filter each search by a random value: matter matches 0.1%, and office 50%")
      ->transform(CLI::CheckedTransformer(fields));
  add_positive("--timeout-ms", load.timeout_ms, "timeout_ms of each search");
  add_positive("--threads", load.thread_count, "Threads for connections");
  add_positive("--max-in-flight", load.max_in_flight,
               "Beyond this many open requests, new ones count as misses");
  add_non_negative("--check-count", load.sample_count, "Answers to check against an exhaustive scan");
}

}  // namespace

void add_bench_commands(CLI::App& app) {
  const auto arguments = std::make_shared<BenchArguments>();
  CLI::App& bench = *app.add_subcommand("bench", "Generate corpora and load, and check the answers");
  bench.require_subcommand(1);

  CLI::App& corpus =
      add_corpus_command(bench, "corpus", "Print a spliced corpus as JSON Lines", arguments, print_corpus);
  corpus.add_option("--begin", arguments->begin, "Index of the first passage to print");
  corpus.add_option("--end", arguments->end, "Index after the last passage to print; by default --count");

  add_corpus_command(bench, "sources", "Print the real passages that the corpus is spliced from", arguments,
                     print_sources);

  CLI::App& queries = add_corpus_command(bench, "queries", "Print the queries of a run as JSON Lines",
                                         arguments, print_queries);
  queries.add_option("--query-count", arguments->query_count, "Queries to print");
  add_query_options(queries, arguments->load.queries);

  add_run_options(add_corpus_command(bench, "run", "Send open-loop load to a cluster that holds the corpus",
                                     arguments, run_load),
                  *arguments);
}

}  // namespace driftless
