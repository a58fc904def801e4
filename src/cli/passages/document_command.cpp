// `driftless document`, which prints the passages of one document in their order.
#include <CLI/CLI.hpp>
#include <ranges>

#include "cli/client/client_options.h"
#include "cli/commands.h"
#include "common/files/output_file.h"
#include "common/json.h"
#include "common/limits.h"

namespace driftless {
namespace {

struct DocumentOptions {
  std::string id;
  uint64_t start_index = 0;
  uint64_t limit = std::numeric_limits<uint64_t>::max();
  bool is_text = false;
};

// Keeps the line breaks, and replaces the other control characters.
std::string format_terminal_text(std::string_view text) {
  std::string output;
  for (const auto line : std::views::split(text, '\n')) {
    output += make_printable(std::string_view(line.begin(), line.end())) + '\n';
  }
  return output;
}

Status write_document(GatewayClient& client, DocumentOptions options, OutputWriter write_bytes) {
  std::optional<boost::json::value> digest;  // Of the first page.
  while (options.limit != 0) {
    const HttpRequest request{.target = fmt::format("/v1/document?id={}&start={}&limit={}",
                                                    encode_percent(options.id), options.start_index,
                                                    std::min(options.limit, kMaxResultCount))};
    const auto fetch_page = [&] { return client.request_json(request); };
    // Without retries of the first page, a wrong URL fails at once.
    Result<boost::json::object> page = digest ? retry_transient_errors(fetch_page) : fetch_page();
    DRIFTLESS_RETURN_IF_ERROR(page);
    if (digest && *digest != (*page)["digest"]) {
      return make_error(ErrorCode::kConflict,
                        "the document \"{}\" changed during the read, so the output ends before passage {}: "
                        "run the command again",
                        options.id, options.start_index);
    }
    digest = (*page)["digest"];
    std::string output;
    for (const boost::json::value& passage : page->at("passages").as_array()) {
      output += options.is_text ? format_terminal_text(passage.at("text").as_string()) : format_json(passage);
      output += '\n';
      --options.limit;
    }
    DRIFTLESS_RETURN_IF_ERROR(write_bytes(output));
    if (page->at("next_start").is_null()) {
      break;
    }
    options.start_index = page->at("next_start").to_number<uint64_t>();
  }
  return {};
}

}  // namespace

void add_document_command(CLI::App& app) {
  auto options = std::make_shared<DocumentOptions>();
  CLI::App* command =
      app.add_subcommand("document", "Print the passages of a document in their order, as JSON Lines");
  command->add_option("ID", options->id, "The document's ID, without the #N of a passage")->required();
  command->add_option("--start", options->start_index, "The N of the first passage ID#N")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  command->add_option("--limit", options->limit, "Most passages to print (default: all)")
      ->check(CLI::PositiveNumber);
  command->add_flag("--text", options->is_text, "Print only the texts, with a blank line after each");
  set_client_callback(*command, [options](GatewayClient& client) {
    return write_output_file("-", std::bind_front(write_document, std::ref(client), *options));
  });
}

}  // namespace driftless
