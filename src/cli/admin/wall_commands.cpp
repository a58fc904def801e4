#include <CLI/CLI.hpp>
#include <algorithm>

#include "cli/admin/security_commands.h"
#include "cli/client/client_options.h"
#include "cli/client/filter_expression.h"
#include "cli/standard_streams.h"
#include "common/passages/document_id.h"
#include "query/filter.h"
#include "query/filter_binding.h"
#include "schema/line_reader.h"

namespace driftless {
namespace {

namespace json = boost::json;

struct WallOptions {
  std::string name;
  std::vector<std::string> filter_expressions;
  std::vector<std::string> spelling_expressions;
  std::vector<std::string> allowed_principals;
  std::vector<std::string> denied_principals;
  std::filesystem::path path;
};

// A wall must not wait long for its warnings.
constexpr std::chrono::seconds kWarningTimeout{2};

Result<int64_t> count_matches(GatewayClient& client, const json::value& filter) {
  return client
      .request_json({"POST", "/v1/count", format_json(json::object{{"filter", filter}})}, kWarningTimeout)
      .map([](const json::object& reply) { return reply.at("count").as_int64(); });
}

// Catches a misspelled value. It is no error, since a wall may precede the passages that it hides.
void warn_of_unmatched_values(GatewayClient& client, const json::value& filter) {
  json::value folded_filter = filter;
  visit_conditions(folded_filter, [](std::string_view field, json::value& operand) {
    if (json::object& operators = expand_operators(operand);
        field != kDocumentField && operators.contains("any_of")) {
      json::value values = std::move(operators.at("any_of"));
      operators.erase("any_of");
      operators[kAnySpellingOperator] = std::move(values);
    }
  });
  if (count_matches(client, folded_filter) == 0) {
    print_diagnostic("warning: the wall's filter {} matches no stored passage\n", format_json(filter));
  }
}

// That is no error either, since a wall may precede its keys.
void warn_of_unknown_keys(GatewayClient& client, const json::array& principals) {
  const Result<json::object> reply = client.request_json({.target = "/v1/keys"}, kWarningTimeout);
  for (const json::value& principal : principals) {
    const std::string_view name = principal.as_string();
    if (reply && name.starts_with("key:") &&
        std::ranges::none_of(reply->at("keys").as_array(), [&](const json::value& key) {
          return key.at("name").as_string() == name.substr(name.find(':') + 1);
        })) {
      print_diagnostic("warning: the wall names {}, but no key has that name\n", make_printable(name));
    }
  }
}

Status set_wall(GatewayClient& client, const WallOptions& options) {
  Result<json::object> filter = parse_wall_filter_expressions("--filter", options.filter_expressions);
  DRIFTLESS_RETURN_IF_ERROR(filter);
  Result<json::object> spellings = parse_field_values("--any-spelling", options.spelling_expressions);
  DRIFTLESS_RETURN_IF_ERROR(spellings);
  for (auto& [field, values] : *spellings) {
    values = json::object{{kAnySpellingOperator, values}};
  }
  json::object definition;
  definition["filter"] = spellings->empty() ? json::value(*filter)
                         : filter->empty()  ? json::value(*spellings)
                                            : json::value(json::array{*filter, *spellings});
  const Result<json::array> allowed =
      parse_principal_names("--allow-only", options.allowed_principals, /*has_prefixes=*/true);
  DRIFTLESS_RETURN_IF_ERROR(allowed);
  const Result<json::array> denied =
      parse_principal_names("--deny", options.denied_principals, /*has_prefixes=*/true);
  DRIFTLESS_RETURN_IF_ERROR(denied);
  if (!allowed->empty()) {
    definition["allow_only"] = *allowed;
  }
  if (!denied->empty()) {
    definition["deny"] = *denied;
  }
  warn_of_unmatched_values(client, definition.at("filter"));
  warn_of_unknown_keys(client, allowed->empty() ? *denied : *allowed);
  return client.request_json({"PUT", "/v1/walls/" + encode_percent(options.name), format_json(definition)})
      .map(warn_of_unconfirmed_gateways);
}

Status load_walls(GatewayClient& client, const std::filesystem::path& path) {
  std::string body;
  DRIFTLESS_RETURN_IF_ERROR(
      visit_file_lines(path, [&, line_count = uint64_t{1}](const InputLine& line) mutable {
        body.append(line.number - std::exchange(line_count, line.number), '\n').append(line.text);
        return Status();
      }));
  return client.request_json({"POST", "/v1/walls", std::move(body)}, std::chrono::minutes(10))
      .map([](const json::object& response) {
        warn_of_unconfirmed_gateways(response);
        fmt::print("{} walls stored\n", format_json(response.at("acknowledged")));
      });
}

void print_wall(const json::value& wall) {
  fmt::print("{}\n", format_json(wall));
}

}  // namespace

void add_wall_commands(CLI::App& app) {
  const auto options = std::make_shared<WallOptions>();
  CLI::App& group = *app.add_subcommand("wall", "Manage named walls")->require_subcommand(1);

  CLI::App& set = *group.add_subcommand("set", "Create or replace a wall");
  set.add_option("name", options->name, "Name of the wall")->required();
  set.add_option("--filter", options->filter_expressions,
                 "Condition on the passages behind the wall, as in `search`")
      ->allow_extra_args(false);
  set.add_option("--any-spelling", options->spelling_expressions,
                 "Like --filter FIELD=VALUE, but also for other spellings of a document's ID; repeatable")
      ->allow_extra_args(false);
  set.add_option("--allow-only", options->allowed_principals,
                 "key:NAME, user:SUBJECT or group:NAME that may see them; repeatable")
      ->allow_extra_args(false);
  set.add_option("--deny", options->denied_principals, "A principal that may not; repeatable")
      ->allow_extra_args(false);
  set_client_callback(set, [options](GatewayClient& client) { return set_wall(client, *options); });

  CLI::App& load = *group.add_subcommand("load", "Create or replace the walls of a JSON Lines file");
  load.add_option("file", options->path, "One wall on each line, or - for standard input")->required();
  set_client_callback(load, [options](GatewayClient& client) { return load_walls(client, options->path); });

  set_client_callback(
      *group.add_subcommand("list", "Print the walls as JSON Lines"), [](GatewayClient& client) {
        return client.request_json({.target = "/v1/walls"}).map([](const json::object& response) {
          std::ranges::for_each(response.at("walls").as_array(), print_wall);
        });
      });

  CLI::App& show = *group.add_subcommand("show", "Print one wall");
  show.add_option("name", options->name, "Name of the wall")->required();
  set_client_callback(show, [options](GatewayClient& client) {
    return client.request_json({.target = "/v1/walls/" + encode_percent(options->name)}).map(print_wall);
  });

  CLI::App& remove = *group.add_subcommand("delete", "Delete a wall");
  remove.add_option("name", options->name, "Name of the wall")->required();
  set_client_callback(remove, [options](GatewayClient& client) {
    return client.request_json({"DELETE", "/v1/walls/" + encode_percent(options->name)})
        .map(warn_of_unconfirmed_gateways);
  });
}

}  // namespace driftless
