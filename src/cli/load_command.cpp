#include <CLI/CLI.hpp>
#include <filesystem>

#include "cli/bulk_sender.h"
#include "cli/commands.h"
#include "cli/load_files.h"
#include "cli/progress_bar.h"
#include "common/line_reader.h"

namespace driftless {
namespace {

// Returns 0 for a pipe.
uint64_t get_file_size(const std::string& file) {
  std::error_code error;
  const uint64_t size_bytes = std::filesystem::file_size(file, error);
  return error ? 0 : size_bytes;
}

// Every line of a JSON array or of indented JSON would be rejected, so the first one ends the load.
Status check_json_lines(std::string_view file, std::string_view first_line) {
  const std::string_view text = trim_white_space(first_line);
  if (text != "{" && text != "[" && !text.starts_with("[{")) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "{} is {}, expected JSON Lines: convert it with jq -c '{}'",
                    file, text == "{" ? "indented JSON" : "a JSON array", text == "{" ? "." : ".[]");
}

}  // namespace

Status load_files(GatewayClient& client, const LoadOptions& options) {
  // A wrong URL fails here at once, instead of after the retries of the first bulk request.
  DRIFTLESS_RETURN_IF_ERROR(client.send({.target = "/healthz"}));
  ProgressBar progress("lines");
  uint64_t submitted_count = 0;
  uint64_t rejected_count = 0;
  const auto report_rejection = [&](const BulkSender::LineLocation& location, std::string_view message) {
    ++rejected_count;
    progress.clear();
    fmt::print(stderr, "{}\n",
               make_printable(fmt::format("{}:{}: {}", location.source, location.number, message)));
  };
  uint64_t total_bytes = 0;
  for (const std::string& file : options.files) {
    total_bytes += get_file_size(file);
  }

  BulkSender sender(client, options.concurrency, report_rejection);
  uint64_t completed_bytes = 0;
  Status read_status;
  for (auto file = options.files.begin(); file != options.files.end() && read_status; ++file) {
    bool is_file_start = true;
    read_status = visit_file_lines(*file, [&](const InputLine& line) -> Status {
      ++submitted_count;
      progress.update(
          sender.get_acknowledged_count(),
          total_bytes == 0 ? 0 : static_cast<double>(completed_bytes + line.file_offset) / total_bytes);
      const auto parsed = parse_passage_line(line.text, {.ignored_fields = options.ignored_fields});
      const bool is_first_line = std::exchange(is_file_start, false);
      if (!parsed) {
        report_rejection({*file, line.number}, parsed.error().message);
        return is_first_line ? check_json_lines(*file, line.text) : Status();
      }
      return sender.add_line(parsed->passage.id,
                             parsed->is_delete || options.ignored_fields.empty()
                                 ? line.text
                                 : std::string_view(format_passage_line(parsed->passage)),
                             {*file, line.number});
    });
    completed_bytes += get_file_size(*file);
  }
  const Status send_status = sender.finish();

  progress.clear();
  const double seconds = progress.get_elapsed_seconds();
  fmt::print("{} lines submitted, {} acknowledged, {} rejected in {:.1f} s ({:.0f} passages/s)\n",
             submitted_count, sender.get_acknowledged_count(), rejected_count, seconds,
             sender.get_acknowledged_count() / seconds);
  DRIFTLESS_RETURN_IF_ERROR(send_status);
  DRIFTLESS_RETURN_IF_ERROR(read_status);
  if (sender.get_acknowledged_count() != submitted_count) {
    return make_error(ErrorCode::kInvalidArgument, "{} of {} lines were rejected", rejected_count,
                      submitted_count);
  }
  return {};
}

void add_load_command(CLI::App& app) {
  auto options = std::make_shared<LoadOptions>();
  CLI::App* command = app.add_subcommand("load", "Write the passages of JSON Lines files, plain or gzip");
  command->add_option("files", options->files, "Passage files; - is standard input")
      ->required()
      ->check(CLI::ExistingFile | CLI::IsMember({"-"}));
  command->add_option("--concurrency", options->concurrency, "Bulk requests in flight")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  command
      ->add_option("--ignore-field", options->ignored_fields,
                   "Top-level field to drop, instead of keeping it as metadata or refusing it; repeatable")
      ->allow_extra_args(false);
  set_client_callback(*command, [options](GatewayClient& client) { return load_files(client, *options); });
}

}  // namespace driftless
