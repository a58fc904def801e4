#include "cli/passages/selection_output.h"

#include <future>

#include "cli/passages/csv_table.h"
#include "cli/standard_streams.h"
#include "common/json.h"
#include "common/limits.h"
#include "common/text.h"
#include "schema/value_tally.h"

namespace driftless {
namespace {

namespace json = boost::json;

// Sets the request's cursor to that of the next page.
Result<json::object> fetch_page(GatewayClient& client, const char* path, json::object& request) {
  const auto send_request = [&] { return client.request_json({"POST", path, format_json(request)}); };
  // Without retries of the first page, a wrong URL fails at once.
  Result<json::object> page =
      request.contains("cursor") ? retry_transient_errors(send_request) : send_request();
  request["cursor"] = page ? (*page)["next_cursor"] : json::value();
  return page;
}

// Returns a reply with the groups of all pages, the largest first.
Result<json::object> fetch_groups(GatewayClient& client, json::object request) {
  request["limit"] = kMaxGroupCount;
  json::object count{{"count", 0}, {"groups", json::array()}};
  json::array& groups = count["groups"].get_array();
  do {
    Result<json::object> page = fetch_page(client, "/v1/count", request);
    DRIFTLESS_RETURN_IF_ERROR(page);
    count["count"] = page->at("count");
    std::ranges::move(page->at("groups").as_array(), std::back_inserter(groups));
  } while (!request["cursor"].is_null());
  std::ranges::stable_sort(groups, std::greater(),
                           [](const json::value& group) { return group.at("count").as_int64(); });
  return count;
}

Status write_count_table(const CountOptions& options, const json::object& count, OutputWriter write_bytes) {
  CsvTable table(options.group_field ? std::vector<std::string>{*options.group_field, "count"}
                                     : std::vector<std::string>{"count"});
  if (options.group_field) {
    for (const json::value& group : count.at("groups").as_array()) {
      table.add_row({group.at("value"), group.at("count")});
    }
  } else {
    table.add_row(json::array(1, count.at("count")));
  }
  return table.write_rows(write_bytes);
}

std::string format_count_lines(const CountOptions& options, const json::object& count) {
  if (options.format == "json" || !options.group_field) {
    return format_json(options.format == "json" ? count : count.at("count")) + '\n';
  }
  std::string lines;
  for (const json::value& group : count.at("groups").as_array()) {
    const json::value& value = group.at("value");
    lines += fmt::format("{}\t{}\n", group.at("count").as_int64(),
                         value.is_string() ? make_printable(value.get_string()) : format_json(value));
  }
  return lines;
}

// Each page is visited while the next one is fetched.
Status visit_list_pages(GatewayClient& client, json::object request, uint64_t remaining_count,
                        absl::FunctionRef<Status(const json::array& passages)> visit_page) {
  std::future<Status> visit = std::async(std::launch::deferred, [] { return Status(); });
  do {
    request["limit"] = std::min(remaining_count, kMaxResultCount);
    Result<json::object> page = fetch_page(client, "/v1/list", request);
    DRIFTLESS_RETURN_IF_ERROR(visit.get());
    DRIFTLESS_RETURN_IF_ERROR(page);
    remaining_count -= page->at("passages").as_array().size();
    visit = std::async(std::launch::async, visit_page, std::move(page->at("passages").as_array()));
  } while (remaining_count != 0 && !request["cursor"].is_null());
  return visit.get();
}

}  // namespace

Status print_count(const CountOptions& options, GatewayClient& client, json::object request) {
  if (options.group_field) {
    request["group_by"] = *options.group_field;
  }
  if (options.distinct_field) {
    request["distinct"] = *options.distinct_field;
  }
  const Result<json::object> count = options.group_field
                                         ? fetch_groups(client, std::move(request))
                                         : client.request_json({"POST", "/v1/count", format_json(request)});
  DRIFTLESS_RETURN_IF_ERROR(count);
  if (options.group_field && options.format != "json" && count->at("groups").as_array().empty() &&
      count->at("count").as_int64() > 0) {
    print_diagnostic("warning: no counted passage has the --group-by field \"{}\"\n",
                     make_printable(*options.group_field));
  }
  return write_output_file("-", [&](OutputWriter write_bytes) {
    return options.format == "csv" ? write_count_table(options, *count, write_bytes)
                                   : write_bytes(format_count_lines(options, *count));
  });
}

Status print_list(const ListOptions& options, GatewayClient& client, json::object request) {
  if (options.has_highlights) {
    request["highlight"] = true;
  }
  if (options.sort_field) {
    request["sort"] = {{"field", *options.sort_field}, {"direction", options.is_descending ? "desc" : "asc"}};
  }
  return write_output_file("-", [&](OutputWriter write_bytes) -> Status {
    const bool is_csv = options.format == "csv";
    CsvTable table = CsvTable::create_for_passages(/*has_scores=*/false);
    DRIFTLESS_RETURN_IF_ERROR(
        visit_list_pages(client, request, options.limit, [&](const json::array& passages) {
          std::string lines;
          for (const json::value& passage : passages) {
            if (is_csv) {
              table.add_passage(passage.as_object());
            } else {
              append_json(lines, passage);
              lines += '\n';
            }
          }
          return write_bytes(lines);
        }));
    return is_csv ? table.write_rows(write_bytes) : Status();
  });
}

}  // namespace driftless
