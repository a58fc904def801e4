#include <CLI/CLI.hpp>

#include "cli/client_options.h"
#include "cli/commands.h"
#include "common/json.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr size_t kExcerptBytes = 300;

struct SearchOptions {
  std::string query;
  int64_t k = 10;
  std::vector<std::string> filters;
  int64_t timeout_ms = 1000;
  bool requires_full_answer = false;
  bool prints_json = false;
};

// Each expression is FIELD, an operator and VALUE. Several = or != of one field form a list.
Result<json::object> build_filter(const std::vector<std::string>& expressions) {
  // An operator comes before its prefixes.
  static constexpr std::array<std::pair<std::string_view, std::string_view>, 6> kOperators{
      {{"!=", "none_of"}, {">=", "gte"}, {"<=", "lte"}, {"=", "any_of"}, {">", "gt"}, {"<", "lt"}}};
  json::object filter;
  for (const std::string_view expression : expressions) {
    const size_t field_length =
        std::min({expression.find_first_of("=<>"), expression.find("!="), expression.size()});
    const std::string_view remainder = expression.substr(field_length);
    const auto* found = std::ranges::find_if(
        kOperators, [&](const auto& entry) { return remainder.starts_with(entry.first); });
    if (field_length == 0 || found == kOperators.end()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--filter must be FIELD=VALUE, or use !=, <, <=, > or >=, got \"{}\"", expression);
    }
    const auto& [symbol, name] = *found;
    const std::string_view value = remainder.substr(symbol.size());
    json::object& operators =
        filter.emplace(expression.substr(0, field_length), json::object()).first->value().as_object();
    if (name.ends_with("_of")) {
      operators.emplace(name, json::array()).first->value().as_array().emplace_back(value);
    } else if (!operators.emplace(name, value).second) {
      return make_error(ErrorCode::kInvalidArgument, "--filter \"{}\" repeats a bound", expression);
    }
  }
  return filter;
}

void print_answer(const json::object& answer) {
  size_t rank = 0;
  for (const json::value& hit : answer.at("hits").as_array()) {
    fmt::print("{:>2}. {}  distance {}  score {:.4f}\n    {}\n", ++rank,
               make_printable(hit.at("id").as_string()), hit.at("distance").as_int64(),
               hit.at("score").to_number<double>(),
               make_printable(abbreviate_text(hit.at("text").as_string(), kExcerptBytes)));
  }
  const json::value& shards = answer.at("shards");
  fmt::print("{} hits from {} of {} shards in {:.1f} ms, partial: {}\n", rank,
             shards.at("searched").as_int64(), shards.at("total").as_int64(),
             answer.at("took_ms").to_number<double>(), answer.at("partial").as_bool());
  for (const json::value& excluded : shards.at("excluded").as_array()) {
    fmt::print("shard {} is left out: {}\n", excluded.at("shard").as_int64(),
               excluded.at("reason").as_string().c_str());
  }
}

Status run_search(GatewayClient& client, const SearchOptions& options) {
  const auto filter = build_filter(options.filters);
  DRIFTLESS_RETURN_IF_ERROR(filter);
  const json::object request{{"query", options.query},
                             {"k", options.k},
                             {"filter", *filter},
                             {"timeout_ms", options.timeout_ms},
                             {"allow_partial", !options.requires_full_answer}};
  const auto response = client.send({"POST", "/v1/search", json::serialize(request)});
  DRIFTLESS_RETURN_IF_ERROR(response);
  if (options.prints_json) {
    fmt::print("{}\n", response->body);
    return {};
  }
  return parse_json(response->body).map([](const json::value& answer) { print_answer(answer.as_object()); });
}

}  // namespace

void add_search_command(CLI::App& app) {
  auto options = std::make_shared<SearchOptions>();
  CLI::App* command = app.add_subcommand("search", "Print the passages nearest to a query");
  command->add_option("query", options->query, "Query text")->required();
  command->add_option("--k", options->k, "Number of hits")->capture_default_str();
  command->add_option("--filter", options->filters, "FIELD=VALUE; also !=, <, <=, > and >=; repeatable")
      ->allow_extra_args(false);
  command->add_option("--timeout-ms", options->timeout_ms, "Deadline of the search")->capture_default_str();
  command->add_flag("--require-full", options->requires_full_answer,
                    "Fail instead of printing a partial answer");
  command->add_flag("--json", options->prints_json, "Print the response as JSON");
  set_client_callback(*command, [options](GatewayClient& client) { return run_search(client, *options); });
}

}  // namespace driftless
