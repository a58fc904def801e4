#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "benchmark/answer_log.h"
#include "benchmark/benchmark_run.h"
#include "benchmark/corpus_writer.h"
#include "cli/client/client_options.h"
#include "cli/commands.h"
#include "cli/standard_streams.h"
#include "common/files/file.h"
#include "common/json.h"
#include "embedding/model/model_builder.h"

namespace driftless {
namespace {

struct BenchArguments {
  std::vector<std::filesystem::path> files;
  CorpusOptions corpus;
  PassageSelection selection;
  std::optional<uint64_t> end;
  uint64_t query_count = 1000;
  std::filesystem::path model;
  ClientOptions client;
  LoadOptions load;
  RunOptions run;
  std::vector<std::filesystem::path> answer_log_paths;
  CorpusPart part;
  bool prints_requests = false;
  bool merges_search_logs = false;
};

Status print_corpus(const Corpus& corpus, const BenchArguments& arguments) {
  PassageSelection selection = arguments.selection;
  selection.end = arguments.end.value_or(arguments.corpus.passage_count);
  const Result<CorpusSummary> summary = write_corpus(corpus, selection, std::cout);
  DRIFTLESS_RETURN_IF_ERROR(summary);
  const auto divisor = static_cast<double>(std::max<uint64_t>(1, summary->passage_count));
  print_diagnostic("{} passages, {:.0f} bytes of text on average, {} exact duplicates ({:.4f}%)\n",
                   summary->passage_count, static_cast<double>(summary->text_bytes) / divisor,
                   summary->duplicate_count, 100 * static_cast<double>(summary->duplicate_count) / divisor);
  return {};
}

Status print_sources(const Corpus& corpus, const BenchArguments& /*arguments*/) {
  size_t index = 0;
  for (const Source& source : corpus.get_sources().sources) {
    if (corpus.is_fitted(source)) {
      fmt::print("{}\n", format_passage_line({fmt::format("source-{}", index++), source.text}));
    }
  }
  return {};
}

Status print_queries(const Corpus& corpus, const BenchArguments& arguments) {
  for (uint64_t index = 0; index < arguments.query_count; ++index) {
    const BenchmarkQuery query = generate_query(corpus, arguments.load.queries, index);
    fmt::print("{}\n", arguments.prints_requests
                           ? query.format_request_body(arguments.load.timeout_ms)
                           : format_passage_line({fmt::format("query-{}", index), query.text}));
  }
  return {};
}

// Merges the search logs that standard input names, one path per line.
Status merge_search_logs(std::deque<SearchRecord>& searches) {
  print_diagnostic("reading search logs\n");
  for (std::string path; std::getline(std::cin, path);) {
    if (!path.empty()) {
      DRIFTLESS_RETURN_IF_ERROR(
          read_file(path).and_then([&](std::string_view text) { return merge_search_log(text, searches); }));
    }
  }
  return {};
}

Status run_load(const Corpus& corpus, const BenchArguments& arguments) {
  const Result<ModelBundlePointer> bundle = load_model_or_default(arguments.model);
  DRIFTLESS_RETURN_IF_ERROR(bundle);
  ClientOptions client = arguments.client;
  client.url = std::ranges::max(arguments.load.urls);  // An https URL, if there is one.
  const Result<ClientCredentials> credentials = load_credentials(client);
  DRIFTLESS_RETURN_IF_ERROR(credentials);
  LoadOptions load = arguments.load;
  load.tls = credentials->tls;
  load.headers = credentials->headers;
  RunOptions run = arguments.run;
  Status merged;
  if (arguments.merges_search_logs) {
    run.merge_searches = [&](std::deque<SearchRecord>& searches) { merged = merge_search_logs(searches); };
  }
  const Result<RunReport> report = run_benchmark(corpus, Embedder(*bundle), load, run);
  DRIFTLESS_RETURN_IF_ERROR(report);
  DRIFTLESS_RETURN_IF_ERROR(merged);
  fmt::print("{}\n", boost::json::serialize(report->json));
  return report->status;
}

Status check_saved_answers(const Corpus& corpus, const BenchArguments& arguments) {
  if (arguments.part.index >= arguments.part.count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--part is {}: expected less than --part-count, which is {}", arguments.part.index,
                      arguments.part.count);
  }
  const Result<ModelBundlePointer> bundle = load_model_or_default(arguments.model);
  DRIFTLESS_RETURN_IF_ERROR(bundle);
  std::vector<AnswerLog> logs;
  for (const std::filesystem::path& path : arguments.answer_log_paths) {
    Result<AnswerLog> log = read_file(path).and_then(parse_answer_log);
    DRIFTLESS_RETURN_IF_ERROR(log);
    logs.push_back(std::move(*log));
  }
  boost::json::object report;
  Status status = check_answer_logs(corpus, Embedder(*bundle), std::move(logs), arguments.part, report);
  fmt::print("{}\n", boost::json::serialize(report));
  return status;
}

// Adds an option that takes one of `names`, and passes its index to on_choice.
void add_choice(CLI::App& command, const std::string& name, std::span<const char* const> names,
                const std::string& description, const std::function<void(int)>& on_choice) {
  const std::vector<std::string> choices(names.begin(), names.end());
  command
      .add_option_function<std::string>(
          name,
          [=](const std::string& choice) { on_choice(std::ranges::find(choices, choice) - choices.begin()); },
          description)
      ->check(CLI::IsMember(choices));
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
  add_choice(command, "--profile", kProfileNames, "The corpus and the traffic; by default basic",
             [arguments](int profile) { arguments->corpus.profile = Profile{profile}; });
  command.callback([arguments, action] {
    if (arguments->load.queries.filter_kind > FilterKind::kNone &&
        arguments->corpus.profile == Profile::kBasic) {
      throw CLI::RequiresError("--filter-kind", "--profile mixed");
    }
    exit_on_error(Corpus::load(arguments->files, arguments->corpus).and_then([&](const Corpus& corpus) {
      return action(corpus, *arguments);
    }));
  });
  return command;
}

void add_query_options(CLI::App& command, QueryOptions& options) {
  command.add_option("--query-seed", options.seed, "Seed of the queries and the schedule");
  command
      .add_option("--mix", options.mix,
                  fmt::format("Weights of the query kinds {}", fmt::join(kQueryKindNames, ", ")))
      ->delimiter(',')
      ->expected(1, kQueryKindNames.size())
      ->allow_extra_args(false)
      ->check(CLI::NonNegativeNumber);
  add_choice(command, "--query-kind", kQueryKindNames, "Send only this kind of query", [&options](int kind) {
    options.mix.assign(kind, 0);
    options.mix.push_back(1);
  });
  command.add_option("--k", options.k, "Hits per search")->check(CLI::PositiveNumber);
  add_choice(command, "--filter-kind", kFilterKindNames, "Give every search this kind of filter",
             [&options](int kind) { options.filter_kind = FilterKind{kind}; });
  command
      .add_option("--selectivity", options.selectivity_range,
                  "Lowest and highest share that a filter selects")
      ->delimiter(',')
      ->check(CLI::Range(1e-6, 0.5));
  add_choice(command, "--filter-field", std::array{"none", "matter", "office"},
             "Filter each search by a random value: matter matches 0.1%, and office 50%",
             [&options](int choice) {
               options.filter_kind = FilterKind::kNone;
               options.filter_field = choice == 0 ? std::nullopt : std::optional(LabelField{choice - 1});
             });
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
  command.add_option("--walls", load.walls.initial_count, "Walls before the traffic of --profile walls")
      ->check(CLI::Range(uint32_t{0}, kMaxInitialWallCount));
  add_non_negative("--wall-changes", load.walls.changes_per_s, "New walls per second in --profile walls");
  add_credential_options(command, arguments.client);
  command.add_option("--url", load.urls, "Gateways, separated by commas")
      ->envname("DRIFTLESS_URL")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--model", arguments.model, "The cluster's model, for checking answers");
  add_positive("--rate", run.rates, "Searches per second; a comma-separated list runs one step for each")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_positive("--duration", run.duration_s, "Seconds per step");
  command.add_flag_callback(
      "--extend-until-input",
      [&run] {
        run.should_extend = [] {
          pollfd input{STDIN_FILENO, POLLIN, 0};
          return poll(&input, 1, 0) <= 0;
        };
      },
      "Extend the last step by whole windows until standard input has data or is closed");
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
  add_positive("--timeout-ms", load.timeout_ms, "timeout_ms of each search");
  command.add_option("--priority", load.priority, "priority of each search")
      ->check(CLI::IsMember({"interactive", "batch"}))
      ->capture_default_str();
  add_positive("--threads", load.thread_count, "Threads for connections");
  command.add_flag("--round-robin", load.is_round_robin,
                   "Rotate through the URLs, instead of preferring the one with the fewest open requests");
  command.add_flag("--no-hedging", load.is_hedging_disabled, "Never repeat a stalled search on a second URL");
  add_positive("--max-in-flight", load.max_in_flight,
               "Beyond this many open requests, new ones count as misses");
  add_non_negative("--check-count", load.sample_count, "Answers to check against an exhaustive scan");
  command.add_option("--answer-log", run.answer_log_path,
                     "Save those answers for `bench check`, instead of checking them");
  add_non_negative("--start-time", run.start_unix_s, "Unix time in seconds before which nothing is sent");
  command.add_option("--search-log", run.search_log_path, "Save every search, for --merge-search-logs");
  command
      .add_flag("--merge-search-logs", arguments.merges_search_logs,
                "After the traffic, read paths of search logs from standard input, and report them too")
      ->excludes("--find-capacity");
}

}  // namespace

void add_bench_commands(CLI::App& app) {
  const auto arguments = std::make_shared<BenchArguments>();
  CLI::App& bench = *app.add_subcommand("bench", "Generate corpora and load, and check the answers");
  bench.require_subcommand(1);

  CLI::App& corpus =
      add_corpus_command(bench, "corpus", "Print a spliced corpus as JSON Lines", arguments, print_corpus);
  corpus.add_flag("--documents", arguments->selection.is_by_document,
                  "Print whole contracts, for load --documents");
  corpus.add_option("--begin", arguments->selection.begin, "Index of the first passage to print");
  corpus.add_option("--end", arguments->end, "Index after the last passage to print; by default --count");
  CLI::Option* shard_count =
      corpus.add_option("--shard-count", arguments->selection.shard_count, "Shards of the cluster");
  shard_count->needs(
      corpus.add_option("--shards", arguments->selection.shards, "Print only the passages of these shards")
          ->delimiter(',')
          ->allow_extra_args(false)
          ->needs(shard_count));

  add_corpus_command(bench, "sources", "Print the real passages to fit a model on", arguments, print_sources);

  CLI::App& queries = add_corpus_command(bench, "queries", "Print the queries of a run as JSON Lines",
                                         arguments, print_queries);
  queries.add_option("--query-count", arguments->query_count, "Queries to print");
  queries.add_flag("--requests", arguments->prints_requests, "Print the bodies of POST /v1/search");
  add_query_options(queries, arguments->load.queries);

  add_run_options(add_corpus_command(bench, "run", "Send open-loop load to a cluster that holds the corpus",
                                     arguments, run_load),
                  *arguments);

  CLI::App& check = add_corpus_command(bench, "check", "Check saved answers against a part of the corpus",
                                       arguments, check_saved_answers);
  check.add_option("--answer-log", arguments->answer_log_paths, "File from `bench run`; repeatable")
      ->required()
      ->allow_extra_args(false);
  check.add_option("--model", arguments->model, "The cluster's model");
  check.add_option("--part", arguments->part.index, "The part to check, from 0");
  check.add_option("--part-count", arguments->part.count, "Parts that the corpus is divided into");
}

}  // namespace driftless
