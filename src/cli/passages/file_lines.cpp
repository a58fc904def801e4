#include "cli/passages/file_lines.h"

#include <filesystem>

#include "access/declared_fields.h"
#include "cli/passages/document_ids.h"
#include "cli/passages/file_digest.h"
#include "common/json.h"
#include "common/passages/layout_json.h"
#include "ingest/document_file.h"
#include "schema/document_source.h"
#include "schema/passage.h"

namespace driftless {
namespace {

namespace json = boost::json;

// Returns the digest under which a sync finds the document of the file, or of an attachment.
std::string_view find_stored_digest(const FileTask& task, const std::string& suffix) {
  if (task.loaded_documents == nullptr || (task.file->id.empty() && !task.stored_file)) {
    return {};
  }
  if (task.file->load_id.empty()) {
    return suffix.empty() ? task.stored_file->digest : std::string_view();
  }
  const auto found =
      task.loaded_documents->find((task.file->id.empty() ? task.stored_file->id : task.file->id) + suffix);
  return found == task.loaded_documents->end() ? std::string_view() : found->second;
}

bool has_stored_bytes(const FileTask& task, const std::string& suffix, std::string_view content_digest) {
  return !content_digest.empty() &&
         get_bytes_digest(find_stored_digest(task, suffix)) == get_bytes_digest(content_digest);
}

// Returns the IDs of all documents of the file, whose own has the ID id, or none if one of them is missing.
std::vector<std::string> list_complete_ids(const FileTask& task, const std::string& id) {
  const std::string_view stored_digest = find_stored_digest(task, "");
  std::vector ids{id};
  const std::string prefix = id + "/";
  for (auto entry = task.loaded_documents->lower_bound(prefix);
       entry != task.loaded_documents->end() && entry->first.starts_with(prefix); ++entry) {
    if (entry->second == stored_digest) {
      ids.push_back(entry->first);
    }
  }
  return stored_digest.ends_with(format_stored_digest("", ids.size())) ? ids : std::vector<std::string>();
}

// Gives the metadata of a line the stored values of the document that it moves.
json::object restore_metadata(json::object metadata, const OriginMetadata& origin,
                              const std::string& suffix) {
  for (auto& member : metadata) {
    if (!is_load_field(member.key())) {
      member.value() = nullptr;
    }
  }
  for (const auto& member : origin.at(origin.contains(suffix) ? suffix : "")) {
    metadata[member.key()] = member.value();
  }
  return metadata;
}

std::string format_line(const std::vector<std::string>& ids, std::span<const std::string> passages,
                        const json::object& metadata) {
  std::string line = R"({"id":)";
  append_json(line, json::array(ids.begin(), ids.end()));
  append_passages_member(line += ',', passages);
  append_json(line += R"(,"metadata":)", metadata);
  return line += '}';
}

Status check_file(const FileTask& task, const std::vector<std::string>& ids) {
  const InputFile& file = *task.file;
  if (task.stored_file && task.stored_file->id.empty()) {
    return make_error(ErrorCode::kForbidden,
                      "{}: the file is stored as a document which the API key may not change", file.path);
  }
  for (const std::string& id : ids) {
    if (const Status status = validate_id(id); !status) {
      return make_error(ErrorCode::kInvalidArgument, "{}: {}{}", file.path,
                        file.id.empty() ? "the file's path is its document's id, but " : "",
                        status.error().message);
    }
  }
  if (!is_document_file(file.path)) {
    return make_error(ErrorCode::kInvalidArgument, "{}: the file is not {}", file.path, kDocumentExtensions);
  }
  return {};
}

std::string record_declared_fields(const FileTask& task) {
  // The next sync passes the source's own metadata again, so a wall that this load repeats stays a later one.
  if (task.file->is_partial_load && task.stored_file) {
    if (const std::string_view fields = find_declared_fields(task.stored_file->digest); !fields.empty()) {
      return std::string(fields);
    }
  }
  // The gateway refuses the line of a file for which this fails.
  return parse_date_order(task.date_order)
      .and_then([&](const DateOrderRules& rules) {
        return serialize_metadata(parse_metadata(task.file->metadata), rules);
      })
      .map(format_declared_fields)
      .value_or("");
}

void add_documents(const FileTask& task, const std::vector<std::string>& file_ids,
                   const std::string& content_digest, const FileContents& contents, FileLines& result) {
  json::object metadata = parse_metadata(task.file->metadata);
  const std::string digest =
      format_stored_digest(content_digest + std::string(task.file->id.empty() ? "" : kDeclaredIdMark) +
                               record_declared_fields(task),
                           contents.documents.size());
  metadata[kSourceField] = task.source;
  if (task.adopt && contents.documents.front().passages) {
    task.adopt(*contents.documents.front().passages, metadata);
  }
  metadata[kDigestField] = digest;
  if (!task.file->load_id.empty()) {
    metadata[kLoadField] = task.file->load_id;
  }
  for (const FileDocument& document : contents.documents) {
    const std::string suffix = document.attachment_name.empty() ? "" : "/" + document.attachment_name;
    if (!suffix.empty()) {
      metadata[kAttachmentField] = document.attachment_name;
    }
    std::vector<std::string> ids = file_ids;
    for (std::string& id : ids) {
      result.kept_ids.push_back(id += suffix);
    }
    const OriginMetadata* origin = task.origin_metadata;
    // The load that follows a move reports an attachment that could never be read.
    if (origin != nullptr && (has_stored_bytes(task, suffix, content_digest) ||
                              (!document.passages && !origin->contains(suffix)))) {
      continue;
    }
    if (!document.passages) {
      result.errors.push_back(document.passages.error().message);
    } else if (!content_digest.empty() && find_stored_digest(task, suffix) == digest) {
      ++result.unchanged_count;
    } else if (origin == nullptr && task.later_wall_ids->contains(file_ids.front()) &&
               !task.later_wall_ids->contains(ids.front()) && find_stored_digest(task, suffix).empty()) {
      result.errors.push_back(
          fmt::format("{}{}: the attachment would be outside the wall that an update has set for its e-mail: "
                      "declare that wall's value, or pass --allow-wall-removal",
                      task.file->path, suffix));
    } else {
      std::string line =
          format_line(ids, *document.passages,
                      origin == nullptr ? metadata : restore_metadata(metadata, *origin, suffix));
      result.lines.push_back({task.file->path + suffix, std::move(ids), std::move(line)});
    }
  }
}

}  // namespace

std::vector<std::string> list_file_ids(const InputFile& file, const std::optional<StoredFile>& stored_file) {
  if (!file.id.empty()) {
    return {file.id};
  }
  // A single ID would count as declared. See check_same_file.
  return stored_file && !stored_file->id.empty() ? std::vector(2, stored_file->id)
                                                 : list_document_ids(file.path);
}

FileLines build_file_lines(const FileTask& task) {
  FileLines result;
  if (task.file->is_json_lines) {
    return result;
  }
  const std::vector<std::string> ids = list_file_ids(*task.file, task.stored_file);
  const Status status = check_file(task, ids);
  const std::string content_digest =
      status ? compute_content_digest(task.file->path,
                                      fmt::format("{}\n{}", task.file->metadata, task.date_order))
             : "";
  result.has_document = !find_stored_digest(task, "").empty();
  result.has_digest = !content_digest.empty();
  std::vector<std::string> complete_ids;
  if (has_stored_bytes(task, "", content_digest)) {
    result.unmoved_id = ids.front();
    complete_ids = list_complete_ids(task, ids.front());
  }
  const bool has_other_origin = complete_ids.empty() && task.possible_origins != nullptr &&
                                task.possible_origins->has_other_origin(content_digest, result.unmoved_id);
  if (task.is_survey) {
    result.survey = {ids.front(), content_digest, !result.unmoved_id.empty(), has_other_origin};
  }
  if (const std::string_view digest = find_stored_digest(task, "");
      !complete_ids.empty() && digest.starts_with(content_digest) &&
      find_declared_fields(digest) == record_declared_fields(task)) {
    result.unchanged_count = complete_ids.size();
    result.kept_ids = std::move(complete_ids);
    return result;
  }
  if (task.is_survey) {
    return result;
  }
  if (has_other_origin) {
    result.deferred_digest = content_digest;
    return result;
  }
  Result<FileContents> contents = status.and_then([&] { return read_document_file(task.file->path); });
  if (!contents) {
    result.errors.push_back(contents.error().message);
    // The source of a broken link differs from the stored one, so no document was found for it.
    std::error_code error;
    const bool is_unresolved =
        task.file->id.empty() && !task.stored_file && !std::filesystem::exists(task.file->path, error);
    result.kept_ids = is_unresolved ? list_path_spellings(task.file->path) : ids;
    return result;
  }
  result.warnings = std::move(contents->warnings);
  add_documents(task, ids, content_digest, *contents, result);
  return result;
}

}  // namespace driftless
