#include <fmt/ranges.h>

#include <CLI/CLI.hpp>

#include "cli/client/client_options.h"
#include "cli/commands.h"
#include "cli/passages/csv_table.h"
#include "cli/standard_streams.h"
#include "common/json.h"
#include "schema/line_reader.h"

namespace driftless {
namespace {

namespace json = boost::json;

// Few enough that a request ends within a client's timeout, and fits the body limit.
constexpr size_t kMaxRequestSearchCount = 100;
constexpr size_t kFullRequestBytes = size_t{512} << 10;

struct SearchesOptions {
  std::string file;
  std::string priority = "batch";
  int64_t timeout_ms = 10'000;
  std::string format = "json";
};

// Sends searches in their order, and prints each result on a line, or all hits in one table.
class SearchListSender {
 public:
  SearchListSender(GatewayClient& client, bool writes_csv) : client_(client) {
    if (writes_csv) {
      table_ = CsvTable::create_for_passages(/*has_scores=*/true, /*has_queries=*/true);
    }
  }

  Status add_search(json::object search) {
    if (table_) {
      // A table has all members of a hit, and cannot show that an answer is partial.
      search.erase("fields");
      search["allow_partial"] = false;
      queries_.push_back(search["query"]);
    }
    byte_count_ += searches_.emplace_back(format_json(search)).size();
    return searches_.size() < kMaxRequestSearchCount && byte_count_ < kFullRequestBytes ? Status()
                                                                                        : send_searches();
  }

  Status finish() {
    DRIFTLESS_RETURN_IF_ERROR(searches_.empty() ? Status() : send_searches());
    if (table_) {
      DRIFTLESS_RETURN_IF_ERROR(
          write_output_file("-", [&](OutputWriter write_bytes) { return table_->write_rows(write_bytes); }));
    }
    return error_count_ == 0 ? Status()
                             : make_error(ErrorCode::kInvalidArgument, "{} of {} searches failed",
                                          error_count_, result_count_);
  }

 private:
  Status send_searches() {
    const HttpRequest request{"POST", "/v1/searches",
                              fmt::format(R"({{"searches":[{}]}})", fmt::join(searches_, ","))};
    searches_.clear();
    byte_count_ = 0;
    const Result<json::object> reply = retry_transient_errors([&] { return client_.request_json(request); });
    DRIFTLESS_RETURN_IF_ERROR(reply);
    for (const json::value& result : reply->at("results").as_array()) {
      ++result_count_;
      error_count_ += result.as_object().count("error");
      if (table_) {
        add_rows(result.as_object());
      } else {
        fmt::print("{}\n", format_json(result));
      }
    }
    return {};
  }

  void add_rows(const json::object& result) {
    if (const json::value* error = result.if_contains("error")) {
      print_diagnostic("search {} failed: {}\n", result_count_,
                       make_printable(error->at("message").as_string()));
      return;
    }
    for (json::value hit : result.at("hits").as_array()) {
      hit.as_object()["query"] = queries_.at(result_count_ - 1);
      table_->add_passage(hit.as_object());
    }
  }

  GatewayClient& client_;
  std::vector<std::string> searches_;
  std::optional<CsvTable> table_;
  json::array queries_;  // Of all searches, with table_.
  size_t byte_count_ = 0;
  size_t result_count_ = 0;
  size_t error_count_ = 0;
};

Status run_searches(GatewayClient& client, const SearchesOptions& options) {
  SearchListSender sender(client, options.format == "csv");
  const auto add_line = [&](const InputLine& line) -> Status {
    Result<json::value> search = parse_json(line.text);
    if (!search || !is_json_object(*search)) {
      return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", options.file, line.number,
                        search ? "expected an object with the field query" : search.error().message);
    }
    search->get_object().emplace("priority", options.priority);
    search->get_object().emplace("timeout_ms", options.timeout_ms);
    return sender.add_search(std::move(search->get_object()));
  };
  return visit_file_lines(options.file, add_line).and_then([&] { return sender.finish(); });
}

}  // namespace

void add_searches_command(CLI::App& app) {
  auto options = std::make_shared<SearchesOptions>();
  CLI::App* command =
      app.add_subcommand("searches", "Run each search of a file, and print the results as JSON Lines");
  command
      ->add_option("file", options->file,
                   "JSON Lines with one body of POST /v1/search on each, or - for standard input")
      ->required()
      ->check(CLI::ExistingFile | CLI::IsMember({"-"}));
  command->add_option("--priority", options->priority, "For the searches that give none")
      ->check(CLI::IsMember({"interactive", "batch"}))
      ->capture_default_str();
  command->add_option("--timeout-ms", options->timeout_ms, "For the searches that give none")
      ->capture_default_str();
  command
      ->add_option("--format", options->format, "One result on each line, or CSV with one row for each hit")
      ->check(CLI::IsMember({"json", "csv"}))
      ->capture_default_str();
  set_client_callback(*command, [options](GatewayClient& client) { return run_searches(client, *options); });
}

}  // namespace driftless
