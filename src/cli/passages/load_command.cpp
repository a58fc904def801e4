#include <CLI/CLI.hpp>
#include <filesystem>

#include "access/wall_fields.h"
#include "cli/client/progress_bar.h"
#include "cli/commands.h"
#include "cli/passages/bulk_sender.h"
#include "cli/passages/load_files.h"
#include "cli/passages/metadata_options.h"
#include "cli/passages/text_documents.h"
#include "cli/standard_streams.h"
#include "common/files/input_file.h"
#include "common/passages/document_source.h"
#include "common/passages/line_reader.h"

namespace driftless {
namespace {

// Returns 0 for a pipe.
uint64_t get_file_size(const std::string& file) {
  std::error_code error;
  const uint64_t size_bytes = std::filesystem::file_size(file, error);
  return error ? 0 : size_bytes;
}

// Ends the load of a file in another format, all of whose lines would be rejected. line is the last of the
// rejected_count lines with which the file starts.
Status check_file_format(std::string_view file, std::string_view line, uint64_t rejected_count) {
  constexpr uint64_t kMaxPreambleLineCount = 10;
  const std::string_view text = trim_white_space(line);
  if (rejected_count == 1 && (text == "{" || text == "[" || text.starts_with("[{"))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is {}, expected JSON Lines: convert it with jq -c '{}'", file,
                      text == "{" ? "indented JSON" : "a JSON array", text == "{" ? "." : ".[]");
  }
  if (rejected_count > kMaxPreambleLineCount && !text.starts_with('{')) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "{} is not JSON Lines; a text document needs --documents and a name that ends in .txt or .md", file);
  }
  return {};
}

HttpHeaders make_request_headers(const FileLoadOptions& options) {
  HttpHeaders headers{{std::string(kDateOrderHeader), options.date_order},
                      {std::string(kWallRemovalHeader), options.may_remove_walls ? "allow" : "strict"},
                      {std::string(kSourceChangeHeader), options.allows_source_change ? "allow" : "refuse"}};
  std::ranges::copy(options.extra_headers, std::back_inserter(headers));
  return headers;
}

// Returns a line that the gateway parses with the same result.
std::string format_parsed_line(const PassageLine& line) {
  const Passage& passage = line.passage;
  if (line.is_delete) {
    return format_json(boost::json::object{{"id", passage.id}, {"delete", true}});
  }
  std::string text = format_passage_line(passage);
  if (line.is_reply && !passage.metadata.empty()) {
    text.insert(1, R"("version":null,)");
  }
  return text;
}

class FileLoader {
 public:
  FileLoader(GatewayClient& client, const FileLoadOptions& options)
      : options_(options),
        unit_(options.has_documents ? "documents" : "lines"),
        progress_(unit_),
        sender_(client, options.has_documents ? "/v1/documents" : "/v1/bulk", make_request_headers(options),
                options.concurrency, std::bind_front(&FileLoader::report_rejection, this)) {
    for (const std::string& file : options.files) {
      total_bytes_ += get_file_size(file);
    }
  }

  Status load_all_files() {
    for (const std::string& file : options_.files) {
      load_file(file);
    }
    record_status(sender_.finish());

    progress_.clear();
    const double seconds = progress_.get_elapsed_seconds();
    const uint64_t acknowledged_count = sender_.get_acknowledged_count();
    fmt::print("{} {} submitted, {} acknowledged, {} rejected in {:.1f} s ({}{:.0f} passages/s)\n",
               submitted_count_, unit_, acknowledged_count, rejected_count_, seconds,
               options_.has_documents ? fmt::format("{} passages, ", sender_.get_passage_count()) : "",
               sender_.get_passage_count() / seconds);
    DRIFTLESS_RETURN_IF_ERROR(status_);
    if (acknowledged_count + (options_.skips_invalid_lines ? invalid_count_ : 0) != submitted_count_) {
      return make_error(ErrorCode::kInvalidArgument, "{} of {} {} were rejected", rejected_count_,
                        submitted_count_, unit_);
    }
    return {};
  }

 private:
  void load_file(const std::string& file) {
    if (has_failed()) {
      print_message(fmt::format("{}: not loaded, because an earlier request has failed", file));
      return;
    }
    if (options_.has_documents && is_text_document(file)) {
      count_submission(0);
      send_text_document(sender_, file);
    } else if (const Status status = load_json_lines(file); !sender_.has_failed()) {
      record_status(status);
    }
    completed_bytes_ += get_file_size(file);
  }

  Status load_json_lines(const std::string& file) {
    const uint64_t previous_count = submitted_count_;
    bool has_valid_line = false;
    const PassageSyntax syntax{.ignored_fields = options_.ignored_fields,
                               .max_text_bytes = options_.has_documents ? kMaxDocumentBytes : kMaxTextBytes,
                               .is_restore = options_.is_restore};
    return visit_file_lines(file, [&](const InputLine& line) -> Status {
      count_submission(line.file_offset);
      const BulkSender::LineLocation location{file, line.number};
      const auto parsed = parse_passage_line(line.text, syntax);
      if (!parsed) {
        ++invalid_count_;
        report_rejection(location, parsed.error().message);
        return has_valid_line ? Status()
                              : check_file_format(file, line.text, submitted_count_ - previous_count);
      }
      has_valid_line = true;
      const Passage& passage = parsed->passage;
      if (options_.ignored_fields.empty()) {
        return sender_.add_line({&passage.id, 1}, line.text, location);
      }
      return sender_.add_line({&passage.id, 1}, format_parsed_line(*parsed), location);
    });
  }

  // Returns false if it has reported the file as rejected instead. sender keeps the error of a request.
  bool send_text_document(BulkSender& sender, const std::string& file) {
    const Result<std::string> text = read_text_document(file);
    const Result<std::string> source = compute_file_source(file);
    if (!text || !source) {
      report_rejection({}, (text ? source : text).error().message);
      return false;
    }
    const DocumentIds ids = list_document_ids(file);
    for (const std::string& id : ids.same_file_ids) {
      if (const Status status = validate_id(id); !status) {
        report_rejection({file, 1}, "the file's path is its document's id, but " + status.error().message);
        return false;
      }
    }
    boost::json::object metadata = parse_metadata(options_.text_document_metadata);
    metadata[kSourceField] = *source;
    std::ignore = sender.add_line(ids.same_file_ids, format_document_line(ids, *text, format_json(metadata)),
                                  {file, 1});
    return true;
  }

  Result<std::string> read_text_document(const std::string& file) {
    if (const auto found = pipe_texts_.find(file); found != pipe_texts_.end()) {
      return found->second;
    }
    Result<std::string> text = read_text_file(file, kMaxDocumentBytes);
    if (std::error_code error; text && std::filesystem::is_other(file, error)) {
      pipe_texts_.emplace(file, *text);
    }
    return text;
  }

  bool has_failed() const { return sender_.has_failed(); }

  void count_submission(uint64_t file_offset) {
    ++submitted_count_;
    progress_.update(
        sender_.get_acknowledged_count(),
        total_bytes_ == 0 ? 0 : static_cast<double>(completed_bytes_ + file_offset) / total_bytes_);
  }

  // An empty location means that message names it.
  void report_rejection(const BulkSender::LineLocation& location, std::string_view message) {
    ++rejected_count_;
    print_message(location.source.empty()
                      ? std::string(message)
                      : fmt::format("{}:{}: {}", location.source, location.number, message));
  }

  // The last error is the load's result, and the earlier ones are printed.
  void record_status(const Status& status) {
    if (status) {
      return;
    }
    if (const Status previous_status = std::exchange(status_, status); !previous_status) {
      print_message(previous_status.error().message);
    }
  }

  void print_message(std::string_view message) {
    progress_.clear();
    print_diagnostic("{}\n", make_printable(message));
  }

  const FileLoadOptions& options_;
  const std::string unit_;
  ProgressBar progress_;
  BulkSender sender_;
  Status status_;
  std::map<std::string, std::string> pipe_texts_;  // By file name. A named pipe can be read only once.
  uint64_t total_bytes_ = 0;
  uint64_t completed_bytes_ = 0;
  uint64_t submitted_count_ = 0;
  uint64_t rejected_count_ = 0;
  uint64_t invalid_count_ = 0;  // The rejected lines that were not sent.
};

Status run_load(GatewayClient& client, FileLoadOptions options,
                const std::vector<std::string>& metadata_expressions) {
  Result<std::vector<std::string>> files =
      options.has_documents ? expand_directories(options.files) : options.files;
  DRIFTLESS_RETURN_IF_ERROR(files);
  const Result<boost::json::object> metadata = parse_metadata_expressions("--metadata", metadata_expressions);
  DRIFTLESS_RETURN_IF_ERROR(metadata);
  for (const std::string& file : *files) {
    if (!metadata->empty() && !(options.has_documents && is_text_document(file))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--metadata needs --documents, and only .txt and .md files, got {}", file);
    }
  }
  if (metadata->contains(kSourceField)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--metadata names {}, but that field identifies the document's file: rename it",
                      kSourceField);
  }
  options.files = std::move(*files);
  options.text_document_metadata = metadata->empty() ? "" : format_json(*metadata);
  return load_files(client, options);
}

}  // namespace

Status load_files(GatewayClient& client, const FileLoadOptions& options) {
  // A wrong URL fails here at once, instead of after the retries of the first bulk request. A proxy answers
  // with a transient status while its gateways restart.
  const Result<HttpResponse> probe = client.send_unchecked({.target = "/healthz"});
  DRIFTLESS_RETURN_IF_ERROR(probe);
  if (probe->status >= 300 && probe->status != 429 && probe->status < 500) {
    return tl::unexpected(parse_error_response(*probe));
  }
  return FileLoader(client, options).load_all_files();
}

void add_load_command(CLI::App& app) {
  auto options = std::make_shared<FileLoadOptions>();
  auto metadata_expressions = std::make_shared<std::vector<std::string>>();
  CLI::App* command = app.add_subcommand("load", "Write the passages or documents in files, plain or gzip");
  command
      ->add_option(
          "files", options->files,
          "JSON Lines files, or - for standard input; with --documents, also text files and directories")
      ->required()
      ->check(CLI::ExistingPath | CLI::IsMember({"-"}));
  command
      ->add_option("--concurrency", options->concurrency,
                   "Bulk requests in flight; text files are written one request at a time")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  command
      ->add_option("--ignore-field", options->ignored_fields,
                   "Top-level field to drop, instead of keeping it as metadata or refusing it; repeatable")
      ->allow_extra_args(false);
  add_date_order_option(*command, options->date_order);
  command->add_flag(
      "--documents", options->has_documents,
      "Split each JSON line, .txt file or .md file into passages, which replace its earlier ones");
  command
      ->add_flag("--amend", options->allows_source_change,
                 "Replace the document with a text file's ID even if another file may have been loaded as it")
      ->needs("--documents");
  command
      ->add_flag(
          "--allow-wall-removal", options->may_remove_walls,
          "Store a text file even if it resembles a document that a wall hides, and would not be hidden")
      ->needs("--documents");
  command
      ->add_option("--metadata", *metadata_expressions, "FIELD=VALUE for .txt and .md documents; repeatable")
      ->allow_extra_args(false);
  set_client_callback(
      *command, [=](GatewayClient& client) { return run_load(client, *options, *metadata_expressions); });
}

}  // namespace driftless
