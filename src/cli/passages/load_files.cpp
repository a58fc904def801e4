#include "cli/passages/load_files.h"

#include "access/wall_fields.h"
#include "cli/passages/document_file_loader.h"
#include "cli/standard_streams.h"
#include "common/hash.h"
#include "common/json.h"
#include "common/passages/document_id.h"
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
        sender_(client, options.has_documents ? "/v1/documents" : "/v1/bulk", make_request_headers(options),
                options.concurrency, std::bind_front(&LoadReport::report_rejection, &report_)) {}

  Status load_all_files(const DocumentDigests& repeated_moves, const InputLister& list_inputs) {
    DRIFTLESS_RETURN_IF_ERROR(document_files_.begin_load(inputs_, options_.is_sync, repeated_moves));
    for (std::span<const InputFile> files = inputs_.files; !files.empty();) {
      const size_t document_file_count =
          std::ranges::find(files, true, &InputFile::is_json_lines) - files.begin();
      const std::span group = files.first(std::max<size_t>(document_file_count, 1));
      load_group(group);
      files = files.subspan(group.size());
    }
    report_.record_status(sender_.finish());
    Status status = report_.finish_report(sender_, options_.has_documents,
                                          options_.skips_invalid_lines ? invalid_count_ : 0);
    if (!options_.is_sync || has_failed()) {
      return status;
    }
    const Status delete_status = delete_absent_documents(list_inputs);
    return status ? delete_status : status;
  }

  // Whether the sync could not delete a document, because that has changed since the sync began.
  bool has_outdated_delete() const { return !changed_ids_.empty(); }
  DocumentDigests list_outdated_moves() const { return document_files_.list_moves(changed_ids_); }

 private:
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
      const Status status = document_files_.load_files(group);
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
    return visit_file_lines(file, [&](const InputLine& line) -> Status {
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
      if (options_.ignored_fields.empty()) {
        return sender_.add_line({&passage.id, 1}, line.text, location);
      }
      return sender_.add_line({&passage.id, 1}, format_parsed_line(*parsed), location);
    });
  }

  // A restore of missing passages withholds those that were deleted with other metadata than its backup has.
  // Otherwise it would revive the old ID of a renamed file, beside the new one and outside its later walls.
  // The digest stays, because it shows a later wall to the next sync if this one does not delete the
  // document.
  Status mark_documents(const AbsentDocuments& documents) {
    constexpr size_t kIdsPerUpdate = 500;
    constexpr size_t kMarkBytes = 4;
    const std::string mark = std::string(kDeleteMarkPrefix) + encode_hex(generate_random_bytes(kMarkBytes));
    for (auto entry = documents.begin(); entry != documents.end();) {
      const std::string_view load_id = entry->second.load_id;
      boost::json::array ids;
      for (; entry != documents.end() && entry->second.load_id == load_id && ids.size() < kIdsPerUpdate;
           ++entry) {
        ids.emplace_back(entry->first);
      }
      // Without kLoadField in the filter, the update would take a document back from another source.
      const boost::json::object update{
          {"filter", boost::json::object{{kDocumentField, std::move(ids)}, {kLoadField, load_id}}},
          {"set", boost::json::object{{kLoadField, boost::json::array{load_id, mark}}}},
          {"confirm", true}};
      DRIFTLESS_RETURN_IF_ERROR(send_write(client_, {"POST", "/v1/update", format_json(update)}).body);
    }
    return {};
  }

  Status delete_absent_documents(const InputLister& list_inputs) {
    // inputs_ is older than the listing of the documents, which may have those of another load's new files.
    if (!document_files_.get_absent_documents().empty()) {
      const Result<InputFiles> current_inputs = list_inputs();
      DRIFTLESS_RETURN_IF_ERROR(current_inputs);
      document_files_.keep_documents_of_added_files(inputs_, *current_inputs);
    }
    AbsentDocuments documents = document_files_.get_absent_documents();
    if (const std::string& path = document_files_.get_unidentified_path();
        !path.empty() && !documents.empty()) {
      report_.print_message(
          fmt::format("{} documents were not deleted, because one may have moved to {}: make that file "
                      "readable, or remove it from the source",
                      documents.size(), path));
      documents.clear();
    }
    DRIFTLESS_RETURN_IF_ERROR(mark_documents(documents));
    BulkSender sender(client_, "/v1/documents", make_request_headers(options_), options_.concurrency,
                      [this](const BulkSender::LineLocation& location, std::string_view message) {
                        report_.report_rejection(location, message);
                        if (message.starts_with(kMetadataHashField)) {
                          changed_ids_.emplace_back(location.source);
                        }
                      });
    for (const auto& [id, document] : documents) {
      boost::json::object line{{"id", id}, {"delete", true}};
      if (!options_.may_remove_walls) {
        line[kMetadataHashField] = document.metadata_hash;
      }
      std::ignore = sender.add_line({&id, 1}, format_json(line), {id});
    }
    const Status status = sender.finish();
    fmt::print("{} documents unchanged, {} deleted\n", document_files_.get_unchanged_count(),
               sender.get_acknowledged_count());
    DRIFTLESS_RETURN_IF_ERROR(status);
    if (sender.get_acknowledged_count() != documents.size()) {
      return make_error(ErrorCode::kInvalidArgument, "{} of {} deletes were rejected",
                        documents.size() - sender.get_acknowledged_count(), documents.size());
    }
    return {};
  }

  bool has_failed() const { return has_failed_lookup_ || sender_.has_failed(); }

  GatewayClient& client_;
  const FileLoadOptions& options_;
  const InputFiles& inputs_;
  LoadReport report_;
  BulkSender sender_;
  DocumentFileLoader document_files_{client_, sender_, report_, options_.date_order,
                                     options_.may_remove_walls};
  std::vector<std::string> changed_ids_;  // Of the documents whose deletes were outdated.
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
  constexpr int kMaxAttemptCount = 3;
  DocumentDigests repeated_moves;
  for (int attempt_count = 1;; ++attempt_count) {
    FileLoader loader(client, options, *inputs);
    Status status = loader.load_all_files(repeated_moves, list_inputs);
    if (!loader.has_outdated_delete()) {
      return status;
    }
    print_diagnostic("if such a document's file has a new ID, that may lack the change: the sync {}\n",
                     attempt_count == kMaxAttemptCount ? "does not start again" : "starts again");
    if (attempt_count == kMaxAttemptCount) {
      return status;
    }
    repeated_moves = loader.list_outdated_moves();
    // The next attempt also lists the documents of files that another load has added meanwhile.
    inputs = list_inputs();
    DRIFTLESS_RETURN_IF_ERROR(inputs);
  }
}

Status load_files(GatewayClient& client, const FileLoadOptions& options) {
  InputFiles inputs;
  for (const std::string& path : options.files) {
    inputs.files.push_back({.path = path, .is_json_lines = true});
  }
  return load_input_files(client, options, [&] { return inputs; });
}

}  // namespace driftless
