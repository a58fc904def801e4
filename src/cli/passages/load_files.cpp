#include "cli/passages/load_files.h"

#include "access/wall_fields.h"
#include "cli/backup/manifest.h"
#include "cli/passages/document_file_loader.h"
#include "common/backup_headers.h"
#include "common/json.h"
#include "common/passages/document_id.h"
#include "common/passages/layout_json.h"
#include "ingest/document_file.h"
#include "schema/document_source.h"
#include "schema/line_reader.h"

namespace driftless {
namespace {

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
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not JSON Lines; a document needs --documents and a name that ends in {}", file,
                      kDocumentExtensions);
  }
  return {};
}

HttpHeaders make_request_headers(const FileLoadOptions& options, const InputFiles& inputs) {
  HttpHeaders headers{{std::string(kDateOrderHeader), options.date_order},
                      {std::string(kWallRemovalHeader), options.may_remove_walls ? "allow" : "strict"},
                      {std::string(kSourceChangeHeader), options.allows_source_change ? "allow" : "refuse"}};
  if (options.is_sync) {
    headers.emplace_back(kLaterWallsHeader, "keep");
  }
  if (!options.is_restore && std::ranges::any_of(inputs.files, [](const InputFile& file) {
        return file.is_json_lines && is_export_file(file.path);
      })) {
    headers.emplace_back(kExportLinesHeader, "true");
  }
  std::ranges::copy(options.extra_headers, std::back_inserter(headers));
  return headers;
}

// Returns a line that the gateway parses as parsed, which is the result for text without ignored_fields.
std::string remove_ignored_fields(std::string_view text, const PassageLine& parsed,
                                  std::span<const std::string> ignored_fields) {
  // The gateway checks a reply like the line of an export, and recognizes it by these members.
  if (parsed.is_reply && !parsed.is_delete) {
    const Passage& passage = parsed.passage;
    std::string reply = R"({"version":null,"shard":0,"id":)";
    append_json_string(reply, passage.id);
    append_text_members(reply += ',', passage.text, LayoutSyntax::kTopLevel);
    return fmt::format(R"({},"metadata":{}}})", reply, passage.metadata.empty() ? "{}" : passage.metadata);
  }
  boost::json::value line = parse_json(text).value();
  for (const std::string& field : ignored_fields) {
    line.as_object().erase(field);
  }
  return format_json(line);
}

uint64_t sum_file_sizes(const InputFiles& inputs) {
  uint64_t total_bytes = 0;
  for (const InputFile& file : inputs.files) {
    total_bytes += get_file_size(file.path);
  }
  return total_bytes;
}

class FileLoader {
 public:
  FileLoader(GatewayClient& client, const FileLoadOptions& options, const InputFiles& inputs)
      : client_(client),
        options_(options),
        inputs_(inputs),
        report_(options.has_documents ? "documents" : "lines", sum_file_sizes(inputs)),
        sender_(client, options.has_documents ? "/v1/documents" : "/v1/bulk",
                make_request_headers(options, inputs), options.concurrency,
                std::bind_front(&FileLoader::report_rejection, this)) {}

  Status load_all_files(const InputLister& list_inputs) {
    if (options_.is_sync) {
      report_.record_status(document_files_.sync_files(inputs_, list_inputs));
    } else {
      DRIFTLESS_RETURN_IF_ERROR(load_groups());
    }
    report_.record_status(sender_.finish());
    Status status = report_.finish_report(
        sender_, options_.has_documents,
        (options_.skips_invalid_lines ? invalid_count_ : 0) + document_files_.get_repeated_count());
    if (options_.is_sync) {
      fmt::print("{} documents unchanged, {} deleted\n", document_files_.get_unchanged_count(),
                 document_files_.get_deleted_count());
    }
    return status;
  }

 private:
  void report_rejection(const BulkSender::LineLocation& location, std::string_view message) {
    if (location.number == 0) {
      document_files_.report_rejection(location, message);
    } else {
      report_.report_rejection(location, message);
    }
  }

  Status load_groups() {
    if (std::ranges::any_of(inputs_.files, &InputFile::is_json_lines)) {
      DRIFTLESS_RETURN_IF_ERROR(document_files_.check_files(inputs_));
    }
    for (std::span<const InputFile> files = inputs_.files; !files.empty();) {
      const size_t document_file_count =
          std::ranges::find(files, true, &InputFile::is_json_lines) - files.begin();
      const std::span group = files.first(std::max<size_t>(document_file_count, 1));
      load_group(group);
      files = files.subspan(group.size());
    }
    return {};
  }

  // group is one JSON Lines file, or consecutive document files.
  void load_group(std::span<const InputFile> group) {
    const std::string& path = group.front().path;
    if (has_failed()) {
      report_.print_message(
          fmt::format("{}: not loaded{}, because an earlier request has failed", path,
                      group.size() == 1 ? "" : fmt::format(", like {} more files", group.size() - 1)));
    } else if (group.front().is_json_lines) {
      if (const Status status = load_json_lines(path); !sender_.has_failed()) {
        report_.record_status(status);
      }
      report_.complete_file(sender_, path);
    } else if (sender_.finish()) {  // The earlier lines may create or delete a file's document.
      const Status status = document_files_.load_files({.files = {group.begin(), group.end()}});
      has_failed_lookup_ = !status;
      report_.record_status(status);
    }
  }

  Status load_json_lines(const std::string& file) {
    const uint64_t previous_count = report_.get_submitted_count();
    bool has_valid_line = false;
    const PassageSyntax syntax{.ignored_fields = options_.ignored_fields,
                               .max_text_bytes = options_.has_documents ? kMaxDocumentBytes : kMaxTextBytes,
                               .is_restore = options_.is_restore};
    // A restore marks these documents instead.
    const std::set<std::string> incomplete_documents =
        options_.is_restore ? std::set<std::string>()
                            : find_file_manifest(file).value_or(BackupManifest()).incomplete_documents;
    const auto add_line = [&](const InputLine& line) -> Status {
      report_.count_submission(sender_, line.file_offset);
      const BulkSender::LineLocation location{file, line.number};
      const auto parsed = parse_passage_line(line.text, syntax);
      if (!parsed) {
        ++invalid_count_;
        report_.report_rejection(location, parsed.error().message);
        return has_valid_line
                   ? Status()
                   : check_file_format(file, line.text, report_.get_submitted_count() - previous_count);
      }
      has_valid_line = true;
      const Passage& passage = parsed->passage;
      if (!incomplete_documents.empty() && parse_passage_id(passage.id) &&
          incomplete_documents.contains(compute_document_digest(get_routing_key(passage.id)))) {
        report_.report_rejection(
            location,
            fmt::format("the export lists the document \"{}\" as a mixture of two versions: load that "
                        "document from its source",
                        get_routing_key(passage.id)));
        return {};
      }
      if (options_.ignored_fields.empty()) {
        return sender_.add_line({&passage.id, 1}, line.text, location);
      }
      return sender_.add_line({&passage.id, 1},
                              remove_ignored_fields(line.text, *parsed, options_.ignored_fields), location);
    };
    return visit_file_lines(file, add_line, [this] { sender_.send_open_request(); });
  }

  bool has_failed() const { return has_failed_lookup_ || sender_.has_failed(); }

  GatewayClient& client_;
  const FileLoadOptions& options_;
  const InputFiles& inputs_;
  LoadReport report_;
  BulkSender sender_;
  DocumentFileLoader document_files_{client_, options_, sender_, report_};
  bool has_failed_lookup_ = false;
  uint64_t invalid_count_ = 0;  // The rejected lines that were not sent.
};

}  // namespace

Status load_input_files(GatewayClient& client, const FileLoadOptions& options,
                        const InputLister& list_inputs) {
  Result<InputFiles> inputs = list_inputs();
  DRIFTLESS_RETURN_IF_ERROR(inputs);
  // A wrong URL fails here at once, instead of after the retries of the first bulk request. A proxy answers
  // with a transient status while its gateways restart.
  const Result<HttpResponse> probe = client.send_unchecked({.target = "/healthz"});
  DRIFTLESS_RETURN_IF_ERROR(probe);
  if (probe->status >= 300 && probe->status != 429 && probe->status < 500) {
    return tl::unexpected(parse_error_response(*probe));
  }
  return FileLoader(client, options, *inputs).load_all_files(list_inputs);
}

Status load_files(GatewayClient& client, const FileLoadOptions& options) {
  InputFiles inputs;
  for (const std::string& path : options.files) {
    inputs.files.push_back({.path = path, .is_json_lines = true});
  }
  return load_input_files(client, options, [&] { return inputs; });
}

}  // namespace driftless
