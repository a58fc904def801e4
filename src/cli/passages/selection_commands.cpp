// count, list, delete and update, which select passages by a filter.
#include <CLI/CLI.hpp>

#include "access/wall_fields.h"
#include "cli/client/client_options.h"
#include "cli/client/filter_expression.h"
#include "cli/commands.h"
#include "cli/passages/format_options.h"
#include "cli/passages/metadata_options.h"
#include "cli/passages/selection_output.h"
#include "cli/passages/text_condition_options.h"
#include "cli/standard_streams.h"
#include "common/passages/document_id.h"
#include "schema/date_order.h"

namespace driftless {
namespace {

namespace json = boost::json;

// The gateway ends a change that makes no progress, so this only has to exceed the largest one.
constexpr std::chrono::hours kChangeTimeout{24};

using SelectionCommand = std::function<Status(GatewayClient&, json::object request)>;

struct FilterOptions {
  std::vector<std::string> expressions;
  bool matches_any_spelling = false;
  bool skips_unreadable = false;
};

Result<json::object> build_filter(const FilterOptions& options) {
  Result<json::object> filter =
      parse_filter_expressions("--filter", options.expressions, options.skips_unreadable);
  if (filter && options.matches_any_spelling) {
    for (auto& [field, operators] : *filter) {
      // Another spelling of an ID is another document.
      if (field == kDocumentField) {
        continue;
      }
      json::object folded_operators;
      for (const auto& [name, operand] : operators.as_object()) {
        folded_operators[std::string(name) + (name.ends_with("_of") ? "_folded" : "")] = operand;
      }
      operators = std::move(folded_operators);
    }
  }
  return filter;
}

CLI::App* add_selection_command(CLI::App& app, const char* name, const char* description,
                                SelectionCommand run) {
  auto options = std::make_shared<FilterOptions>();
  CLI::App* command = app.add_subcommand(name, description);
  command->add_option("--filter", options->expressions, "FIELD=VALUE; also !=, <, <=, > and >=; repeatable")
      ->allow_extra_args(false);
  command->add_flag("--any-spelling", options->matches_any_spelling,
                    "Ignore case, spaces and punctuation in = and !=, as a key's --deny does");
  command->add_flag("--skip-unreadable", options->skips_unreadable, kSkipUnreadableHelp);
  set_client_callback(*command, [options, run = std::move(run)](GatewayClient& client) {
    return build_filter(*options).and_then([&](const json::object& filter) {
      return run(client, {{"filter", filter}});
    });
  });
  return command;
}

// Adds a command that reads the matches. Its request also has the text conditions.
CLI::App* add_read_command(CLI::App& app, const char* name, const char* description, SelectionCommand run) {
  auto text_conditions = std::make_shared<TextConditionOptions>();
  CLI::App* command = add_selection_command(
      app, name, description,
      [text_conditions, run = std::move(run)](GatewayClient& client, json::object request) {
        text_conditions->add_request_fields(request);
        return run(client, std::move(request));
      });
  text_conditions->register_flags(*command);
  return command;
}

// Adds a command that changes the matches. Its request also has dry_run and confirm.
CLI::App* add_change_command(CLI::App& app, const char* name, const char* description, SelectionCommand run) {
  auto is_dry_run = std::make_shared<bool>();
  auto is_confirmed = std::make_shared<bool>();
  CLI::App* command = add_selection_command(
      app, name, description,
      [is_dry_run, is_confirmed, run = std::move(run)](GatewayClient& client, json::object request) {
        request["dry_run"] = *is_dry_run;
        request["confirm"] = *is_confirmed;
        return run(client, std::move(request));
      });
  command->get_option("--filter")->required();
  command->add_flag("--dry-run", *is_dry_run, "Print the number of matches, and change nothing");
  command->add_flag("--confirm", *is_confirmed, "Accept a filter that would be refused as a likely mistake");
  return command;
}

Result<json::object> apply_change(GatewayClient& client, const HttpRequest& request) {
  // A wrong URL fails here at once, instead of after the retries.
  DRIFTLESS_RETURN_IF_ERROR(client.send({.target = "/healthz"}));
  WriteReply reply = send_write(client, request, kChangeTimeout);
  if (!reply.body && reply.has_unknown_outcome) {
    return make_error(reply.body.error().code,
                      "some matches may have been changed, and running the command again also changes those "
                      "that are written until then: {}",
                      reply.body.error().message);
  }
  return std::move(reply.body);
}

// participle is "deleted" or "updated".
Status send_change(GatewayClient& client, const char* path, std::string_view participle,
                   const json::object& request, HttpHeaders headers = {}) {
  const HttpRequest http_request{"POST", path, format_json(request), std::move(headers)};
  const Result<json::object> response = request.at("dry_run").as_bool() ? client.request_json(http_request)
                                                                        : apply_change(client, http_request);
  DRIFTLESS_RETURN_IF_ERROR(response);
  fmt::print("{} passages {}{}\n", response->at(fmt::format("{}_count", participle)).as_int64(),
             response->contains("dry_run") ? "would be " : "", participle);
  if (const json::value* refusal = response->if_contains("refusal");
      refusal != nullptr && refusal->is_string()) {
    print_diagnostic("warning: this would be refused: {}\n", make_printable(refusal->get_string()));
  }
  return {};
}

void add_count_command(CLI::App& app) {
  auto options = std::make_shared<CountOptions>();
  CLI::App* command = add_read_command(app, "count", "Print the number of passages that match a filter",
                                       [options](GatewayClient& client, json::object request) {
                                         return print_count(*options, client, std::move(request));
                                       });
  command->add_option("--group-by", options->group_field,
                      "Print a count, a tab and the value for each value of this metadata field");
  command->add_option("--distinct", options->distinct_field,
                      "Count the distinct values of this metadata field instead of passages");
  add_format_options(*command, options->format);
}

void add_list_command(CLI::App& app) {
  auto options = std::make_shared<ListOptions>();
  CLI::App* command = add_read_command(app, "list", "Print the passages that match a filter",
                                       [options](GatewayClient& client, json::object request) {
                                         return print_list(*options, client, std::move(request));
                                       });
  command->add_option("--limit", options->limit, "Most passages to print (default: all)")
      ->check(CLI::PositiveNumber);
  CLI::Option* sort =
      command->add_option("--sort", options->sort_field, "Order by this declared field, and then by ID");
  command->add_flag("--descending", options->is_descending, "Start with the largest value")->needs(sort);
  command->add_flag("--highlight", options->has_highlights,
                    "Add the offsets of the matched words to each JSON line");
  command->add_option("--format", options->format, "JSON Lines, or CSV for a spreadsheet")
      ->check(CLI::IsMember({"json", "csv"}))
      ->capture_default_str();
}

Status delete_passages(GatewayClient& client, const json::object& request) {
  return send_change(client, "/v1/delete", "deleted", request);
}

struct UpdateOptions {
  std::vector<std::string> assignments;
  std::vector<std::string> removed_fields;
  std::string date_order;
  bool may_remove_walls = false;
};

// An update succeeds even if no match has a removed field, which would hide that FIELD=VALUE was meant.
Status check_removed_field(GatewayClient& client, const std::string& field) {
  if (field.find('=') == std::string::npos) {
    return {};
  }
  const json::object request{{"filter", json::object{{field, json::object{{"exists", true}}}}}};
  const Result<json::object> response = client.request_json({"POST", "/v1/count", format_json(request)});
  DRIFTLESS_RETURN_IF_ERROR(response);
  if (response->at("count") == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--remove takes a field's name without a value, and no passage has the field \"{}\"",
                      abbreviate_text(field, 80));
  }
  return {};
}

Status update_passages(GatewayClient& client, json::object request, const UpdateOptions& options) {
  const Result<json::object> assignments = parse_metadata_expressions("--set", options.assignments);
  DRIFTLESS_RETURN_IF_ERROR(assignments);
  for (const std::string& field : options.removed_fields) {
    DRIFTLESS_RETURN_IF_ERROR(check_removed_field(client, field));
  }
  request["set"] = *assignments;
  request["remove"] = json::array(options.removed_fields.begin(), options.removed_fields.end());
  return send_change(client, "/v1/update", "updated", request,
                     {{std::string(kDateOrderHeader), options.date_order},
                      {std::string(kWallRemovalHeader), options.may_remove_walls ? "allow" : "refuse"}});
}

void add_update_command(CLI::App& app) {
  auto options = std::make_shared<UpdateOptions>();
  CLI::App* command = add_change_command(
      app, "update", "Set or remove metadata of the passages that match a filter",
      [options](GatewayClient& client, json::object request) {
        return exempt_keyword_fields(client, options->date_order).and_then([&](std::string date_order) {
          options->date_order = std::move(date_order);
          return update_passages(client, std::move(request), *options);
        });
      });
  command->add_option("--set", options->assignments, "FIELD=VALUE; repeat a field to store a list")
      ->allow_extra_args(false);
  command->add_option("--remove", options->removed_fields, "Field to remove; repeatable")
      ->allow_extra_args(false);
  command->add_flag("--allow-wall-removal", options->may_remove_walls,
                    "Also change passages that thereby leave a wall");
  add_date_order_option(*command, options->date_order);
}

}  // namespace

void add_selection_commands(CLI::App& app) {
  add_count_command(app);
  add_list_command(app);
  add_change_command(app, "delete", "Delete the passages that match a filter", delete_passages);
  add_update_command(app);
}

}  // namespace driftless
