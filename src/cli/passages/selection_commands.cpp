// count, list and delete, which select passages by a filter.
#include <CLI/CLI.hpp>

#include "cli/client/client_options.h"
#include "cli/client/filter_expression.h"
#include "cli/commands.h"
#include "common/files/output_file.h"
#include "common/limits.h"

namespace driftless {
namespace {

namespace json = boost::json;

// The gateway ends a delete that makes no progress, so this only has to exceed the largest one.
constexpr std::chrono::hours kDeleteTimeout{24};

using SelectionCommand = std::function<Status(GatewayClient&, json::object request)>;

CLI::App* add_selection_command(CLI::App& app, const char* name, const char* description,
                                SelectionCommand run) {
  auto expressions = std::make_shared<std::vector<std::string>>();
  CLI::App* command = app.add_subcommand(name, description);
  command->add_option("--filter", *expressions, "FIELD=VALUE; also !=, <, <=, > and >=; repeatable")
      ->allow_extra_args(false);
  set_client_callback(*command, [expressions, run = std::move(run)](GatewayClient& client) {
    return parse_filter_expressions("--filter", *expressions).and_then([&](const json::object& filter) {
      return run(client, {{"filter", filter}});
    });
  });
  return command;
}

Status print_count(GatewayClient& client, const json::object& request) {
  return client.request_json({"POST", "/v1/count", format_json(request)})
      .map([](const json::object& response) { fmt::print("{}\n", response.at("count").as_int64()); });
}

Status delete_passages(GatewayClient& client, const json::object& request) {
  return client.request_json({"POST", "/v1/delete", format_json(request)}, kDeleteTimeout)
      .map([](const json::object& response) {
        fmt::print("{} passages deleted\n", response.at("deleted_count").as_int64());
      });
}

Status write_pages(GatewayClient& client, json::object request, uint64_t remaining_count,
                   OutputWriter write_bytes) {
  do {
    request["limit"] = std::min(remaining_count, kMaxResultCount);
    const auto fetch_page = [&] { return client.request_json({"POST", "/v1/list", format_json(request)}); };
    // Without retries of the first page, a wrong URL fails at once.
    const Result<json::object> page =
        request.contains("cursor") ? retry_transient_errors(fetch_page) : fetch_page();
    DRIFTLESS_RETURN_IF_ERROR(page);
    std::string lines;
    for (const json::value& passage : page->at("passages").as_array()) {
      append_json(lines, passage);
      lines += '\n';
      --remaining_count;
    }
    DRIFTLESS_RETURN_IF_ERROR(write_bytes(lines));
    request["cursor"] = page->at("next_cursor");
  } while (remaining_count != 0 && !request["cursor"].is_null());
  return {};
}

}  // namespace

void add_selection_commands(CLI::App& app) {
  add_selection_command(app, "count", "Print the number of passages that match a filter", print_count);
  auto limit = std::make_shared<uint64_t>(std::numeric_limits<uint64_t>::max());
  add_selection_command(app, "list", "Print the passages that match a filter as JSON Lines, ordered by ID",
                        [limit](GatewayClient& client, const json::object& request) {
                          return write_output_file(
                              "-", std::bind_front(write_pages, std::ref(client), request, *limit));
                        })
      ->add_option("--limit", *limit, "Most passages to print (default: all)")
      ->check(CLI::PositiveNumber);
  add_selection_command(app, "delete", "Delete the passages that match a filter", delete_passages)
      ->get_option("--filter")
      ->required();
}

}  // namespace driftless
