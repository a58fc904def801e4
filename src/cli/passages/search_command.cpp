#include <CLI/CLI.hpp>

#include "cli/client/client_options.h"
#include "cli/client/filter_expression.h"
#include "cli/commands.h"
#include "cli/passages/csv_table.h"
#include "cli/passages/format_options.h"
#include "cli/passages/text_condition_options.h"
#include "common/text.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr size_t kExcerptBytes = 300;

struct SearchOptions {
  std::string query;
  int64_t k = 10;
  std::vector<std::string> filters;
  bool skips_unreadable = false;
  TextConditionOptions text_conditions;
  int64_t timeout_ms = 1000;
  std::string priority = "interactive";
  std::string cursor;
  bool collapse = false;
  std::optional<std::string> collapse_field;
  std::optional<int64_t> hits_per_group;
  std::optional<double> min_score;
  std::vector<std::string> fields;
  bool rerank = false;
  bool requires_full_answer = false;
  bool has_highlights = false;
  std::string format = "text";
};

// Returns "  clause 8.1, page 12", or the part of it that the hit has.
std::string format_location(const json::object& hit) {
  std::string location;
  if (const json::value* clause = hit.if_contains("clause")) {
    location = "  clause " + make_printable(clause->as_string());
  }
  if (const json::value* page = hit.if_contains("page")) {
    location += fmt::format("{} page {}", location.empty() ? " " : ",", page->as_int64());
  }
  return location;
}

// Returns the start of the hit's text or, if it has highlights, all of it with those in double brackets.
std::string format_excerpt(const json::object& hit) {
  std::string_view text = hit.at("text").as_string();
  if (!hit.contains("highlights")) {
    return abbreviate_text(text, kExcerptBytes);
  }
  std::string excerpt;
  int64_t offset = 0;
  const auto copy_until = [&](const json::value& end_offset) -> std::string& {
    const std::string_view rest = text;
    for (; offset < end_offset.as_int64() && !text.empty(); ++offset) {
      consume_code_point(text);
    }
    return excerpt.append(rest.substr(0, rest.size() - text.size()));
  };
  for (const json::value& highlight : hit.at("highlights").as_array()) {
    copy_until(highlight.at("start")) += "[[";
    copy_until(highlight.at("end")) += "]]";
  }
  return excerpt.append(text);
}

Status write_hit_table(const json::value& answer) {
  CsvTable table = CsvTable::create_for_passages(/*has_scores=*/true);
  for (const json::value& hit : answer.at("hits").as_array()) {
    table.add_passage(hit.as_object());
  }
  return write_output_file("-", [&](OutputWriter write_bytes) { return table.write_rows(write_bytes); });
}

void print_answer(const json::object& answer) {
  size_t rank = 0;
  for (const json::value& hit : answer.at("hits").as_array()) {
    const json::value* copy_count = hit.as_object().if_contains("copy_count");
    const json::value* rerank_score = hit.as_object().if_contains("rerank_score");
    fmt::print("{:>2}. {}{}  distance {}  score {:.4f}{}{}\n    {}\n", ++rank,
               make_printable(hit.at("id").as_string()), format_location(hit.as_object()),
               hit.at("distance").as_int64(), hit.at("score").to_number<double>(),
               rerank_score == nullptr
                   ? ""
                   : fmt::format("  rerank score {:.4f}", rerank_score->to_number<double>()),
               copy_count == nullptr ? "" : fmt::format("  copies {}", copy_count->as_int64()),
               make_printable(format_excerpt(hit.as_object())));
  }
  const json::value& shards = answer.at("shards");
  for (const json::value& excluded : shards.at("excluded").as_array()) {
    fmt::print("shard {} is left out: {}\n", excluded.at("shard").as_int64(),
               excluded.at("reason").as_string().c_str());
  }
  fmt::print("{} hits from {} of {} shards in {:.1f} ms, partial: {}\n", rank,
             shards.at("searched").as_int64(), shards.at("total").as_int64(),
             answer.at("took_ms").to_number<double>(), answer.at("partial").as_bool());
}

Status run_search(GatewayClient& client, const SearchOptions& options) {
  if (!options.fields.empty() && options.format != "json") {
    return make_error(ErrorCode::kInvalidArgument, "--fields requires --json");
  }
  const auto filter = parse_filter_expressions("--filter", options.filters, options.skips_unreadable);
  DRIFTLESS_RETURN_IF_ERROR(filter);
  json::object request{{"query", options.query},
                       {"k", options.k},
                       {"filter", *filter},
                       {"timeout_ms", options.timeout_ms},
                       {"priority", options.priority},
                       {"allow_partial", !options.requires_full_answer && options.format != "csv"}};
  request["collapse"] =
      options.collapse_field ? json::value(*options.collapse_field) : json::value(options.collapse);
  request["rerank"] = options.rerank;
  if (options.has_highlights) {
    request["highlight"] = true;
  }
  if (options.hits_per_group) {
    request["hits_per_group"] = *options.hits_per_group;
  }
  if (options.min_score) {
    request["min_score"] = *options.min_score;
  }
  if (!options.fields.empty()) {
    request["fields"] = json::array(options.fields.begin(), options.fields.end());
  }
  options.text_conditions.add_request_fields(request);
  if (!options.cursor.empty()) {
    request["cursor"] = options.cursor;
  }
  const auto response = client.send({"POST", "/v1/search", json::serialize(request)});
  DRIFTLESS_RETURN_IF_ERROR(response);
  const Result<json::value> answer = parse_json(response->body);
  DRIFTLESS_RETURN_IF_ERROR(answer);
  if (options.format == "csv") {
    return write_hit_table(*answer);
  }
  if (options.format == "json") {
    fmt::print("{}\n", response->body);
  } else {
    print_answer(answer->as_object());
  }
  return {};
}

}  // namespace

void add_search_command(CLI::App& app) {
  auto options = std::make_shared<SearchOptions>();
  CLI::App* command = app.add_subcommand("search", "Print the passages nearest to a query");
  command->add_option("query", options->query, "Query text")->required();
  command->add_option("--k", options->k, "Number of hits")->capture_default_str();
  command->add_option("--filter", options->filters, "FIELD=VALUE; also !=, <, <=, > and >=; repeatable")
      ->allow_extra_args(false);
  command->add_flag("--skip-unreadable", options->skips_unreadable, kSkipUnreadableHelp);
  options->text_conditions.register_flags(*command);
  command->add_option("--timeout-ms", options->timeout_ms, "Deadline of the search")->capture_default_str();
  command->add_option("--priority", options->priority, "With batch, the search yields to interactive ones")
      ->check(CLI::IsMember({"interactive", "batch"}))
      ->capture_default_str();
  command->add_flag("--collapse", options->collapse,
                    "Print each distinct text once, with its number of copies");
  command->add_flag("--rerank", options->rerank,
                    "Reorder the nearest max(k, 50) hits by the query's words too");
  command
      ->add_option("--collapse-field", options->collapse_field,
                   "Print only the best hit for each value of this metadata field")
      ->excludes("--collapse");
  command
      ->add_option("--hits-per-group", options->hits_per_group,
                   "Print this many hits for each of the k best values")
      ->needs("--collapse-field");
  command->add_option("--min-score", options->min_score, "Leave out the hits with a lower score");
  command->add_option("--cursor", options->cursor,
                      "The next_cursor of the previous page, as --json prints it");
  command->add_flag("--require-full", options->requires_full_answer,
                    "Fail instead of printing a partial answer");
  command->add_flag("--highlight", options->has_highlights,
                    "Print whole texts, with [[matched words]] in brackets");
  add_format_options(*command, options->format);
  command->add_option("--fields", options->fields, "The members of each hit to print, such as id,score")
      ->delimiter(',')
      ->allow_extra_args(false);
  set_client_callback(*command, [options](GatewayClient& client) { return run_search(client, *options); });
}

}  // namespace driftless
