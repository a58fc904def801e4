#include "cli/backup/manifest.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <regex>

#include "common/concurrency/parallel.h"
#include "common/files/file.h"
#include "common/hash.h"
#include "common/json.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr std::string_view kManifestName = "manifest.json";
// The SHA-256 of the compact serialization of the other fields.
constexpr std::string_view kChecksumField = "sha256";

std::string compute_checksum(std::string_view content) {
  return encode_hex(compute_sha256(content));
}

json::object format_file(const BackupFile& file) {
  return {{"name", file.name}, {"size_bytes", file.size_bytes}, {"sha256", file.sha256}};
}

BackupFile parse_file(const json::value& value) {
  return {json::value_to<std::string>(value.at("name")), json::value_to<uint64_t>(value.at("size_bytes")),
          json::value_to<std::string>(value.at("sha256"))};
}

// row is a protobuf message in Base64, whose first field is the document's digest.
std::string parse_legacy_document_row(const std::string& row) {
  std::string message;
  absl::Base64Unescape(row, &message);
  return encode_hex(message.substr(2, 16));
}

Result<BackupManifest> parse_manifest(std::string_view text) try {
  Result<json::value> document = parse_json(text);
  DRIFTLESS_RETURN_IF_ERROR(document);
  json::object& fields = document->as_object();
  const json::value version = fields.at("format_version");
  if (version != 1 && version != 2 && version != 3 && version != kBackupFormatVersion) {
    return make_error(ErrorCode::kInvalidArgument, "format_version is {}, but this release reads 1 to {}",
                      abbreviate_json(version), kBackupFormatVersion);
  }
  const json::value checksum = fields.at(kChecksumField);
  fields.stable_erase(kChecksumField);
  if (checksum.as_string() != compute_checksum(json::serialize(fields))) {
    return make_error(ErrorCode::kCorruption, "its checksum does not match its content");
  }
  BackupManifest manifest{.start_time = json::value_to<std::string>(fields.at("start_time")),
                          .space = json::value_to<std::string>(fields.at("space")),
                          .line_count = json::value_to<uint64_t>(fields.at("line_count")),
                          .model = parse_file(fields.at("model")),
                          .backup_id = hash_bytes(checksum.as_string().subview()) | 1,
                          .has_value_rules = version != 1 && version != 2};
  if (version == 3) {
    for (const json::value& row : fields.at("unfinished_documents").as_array()) {
      manifest.incomplete_documents.insert(parse_legacy_document_row(json::value_to<std::string>(row)));
    }
  } else if (version == kBackupFormatVersion) {
    manifest.incomplete_documents = json::value_to<std::set<std::string>>(fields.at("incomplete_documents"));
    manifest.schema = parse_file(fields.at("schema"));
  }
  if (version != 1) {
    manifest.keys = parse_file(fields.at("keys"));
  }
  for (const json::value& file : fields.at("passage_files").as_array()) {
    manifest.passage_files.push_back(parse_file(file));
  }
  return manifest;
} catch (const std::exception&) {
  return make_error(ErrorCode::kCorruption, "a field is missing or has the wrong type");
}

}  // namespace

Result<std::string> read_backup_file(const std::filesystem::path& directory, const BackupFile& file) {
  const std::filesystem::path path = directory / file.name;
  if (path.filename() != file.name) {
    return make_error(ErrorCode::kCorruption,
                      "the manifest lists \"{}\": expected a name without a directory", file.name);
  }
  Result<std::string> content = read_file(path);
  DRIFTLESS_RETURN_IF_ERROR(content);
  if (content->size() != file.size_bytes) {
    return make_error(ErrorCode::kCorruption, "{} is damaged: expected {} bytes, found {}", path.string(),
                      file.size_bytes, content->size());
  }
  if (const std::string checksum = compute_checksum(*content); checksum != file.sha256) {
    return make_error(ErrorCode::kCorruption, "{} is damaged: expected checksum {}, found {}", path.string(),
                      file.sha256, checksum);
  }
  return content;
}

Status check_backup_location(const std::string& location) {
  if (std::regex_search(location, std::regex("^[A-Za-z][A-Za-z0-9+.-]*:/"))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is a URL, but a backup must be a local directory: copy that directory to or from "
                      "the remote storage with the storage's own tool",
                      location);
  }
  return {};
}

Result<BackupFile> write_backup_file(const std::filesystem::path& directory, std::string name,
                                     std::string_view content) {
  DRIFTLESS_RETURN_IF_ERROR(write_file_atomically(directory / name, content));
  return BackupFile{std::move(name), content.size(), compute_checksum(content)};
}

Status write_manifest(const std::filesystem::path& directory, const BackupManifest& manifest) {
  json::array passage_files;
  for (const BackupFile& file : manifest.passage_files) {
    passage_files.push_back(format_file(file));
  }
  json::object fields{{"format_version", kBackupFormatVersion},
                      {"start_time", manifest.start_time},
                      {"space", manifest.space},
                      {"line_count", manifest.line_count},
                      {"model", format_file(manifest.model)},
                      {"keys", format_file(manifest.keys.value())},
                      {"schema", format_file(manifest.schema.value())},
                      {"passage_files", std::move(passage_files)},
                      {"incomplete_documents", json::value_from(manifest.incomplete_documents)}};
  const std::string checksum = compute_checksum(json::serialize(fields));
  fields[kChecksumField] = checksum;
  return write_file_atomically(directory / kManifestName, json::serialize(fields) + '\n');
}

Result<BackupManifest> verify_backup(const std::filesystem::path& directory) {
  DRIFTLESS_RETURN_IF_ERROR(check_backup_location(directory));
  const std::filesystem::path path = directory / kManifestName;
  const Result<std::string> text = read_file(path);
  if (!text) {
    return make_error(text.error().code, "{} is not a complete backup: {}", directory.string(),
                      text.error().message);
  }
  Result<BackupManifest> manifest = parse_manifest(*text);
  if (!manifest) {
    return make_error(manifest.error().code, "cannot use {}: {}", path.string(), manifest.error().message);
  }
  std::vector<BackupFile> files = manifest->passage_files;
  files.push_back(manifest->model);
  for (const std::optional<BackupFile>& file : {manifest->keys, manifest->schema}) {
    if (file) {
      files.push_back(*file);
    }
  }
  std::vector<Status> outcomes(files.size());
  run_in_parallel(files.size(), 1, [&](size_t index, size_t /*count*/) {
    outcomes[index] = read_backup_file(directory, files[index]).map([](const std::string& /*content*/) {});
  });
  for (const Status& outcome : outcomes) {
    DRIFTLESS_RETURN_IF_ERROR(outcome);
  }
  return manifest;
}

bool is_export_file(const std::filesystem::path& passage_file) {
  return std::regex_match(passage_file.filename().string(), std::regex(R"(passages-\d{6}\.jsonl(\.gz)?)")) ||
         find_file_manifest(passage_file);
}

std::optional<BackupManifest> find_file_manifest(const std::filesystem::path& passage_file) {
  Result<BackupManifest> manifest =
      read_file(passage_file.parent_path() / kManifestName).and_then(parse_manifest);
  const auto has_name = [&](const BackupFile& file) {
    return file.name == passage_file.filename() || file.name == passage_file.filename().string() + ".gz";
  };
  return manifest && std::ranges::any_of(manifest->passage_files, has_name)
             ? std::optional(std::move(*manifest))
             : std::nullopt;
}

}  // namespace driftless
