#include "cli/backup/incomplete_documents.h"
#include "cli/backup/manifest.h"
#include "cli/backup/restore_source.h"
#include "cli/passages/load_files.h"
#include "cli/standard_streams.h"
#include "common/backup_headers.h"
#include "common/files/file.h"
#include "common/json.h"
#include "common/text.h"
#include "embedding/model/model_contents.h"
#include "schema/line_reader.h"
#include "schema/schema_export.h"
#include "security/backup_keys.h"

namespace driftless {
namespace {

Result<proto::KeyList> read_keys(const ExportSourceOptions& options, const BackupManifest& manifest,
                                 const std::string& model_bytes) {
  // The backups of value rules 2 and 3 have one format, but only the latter can hold a model of format 3.
  const Result<uint32_t> model_format =
      parse_model_contents(model_bytes).map([](const ModelContents& model) { return model.format_version; });
  DRIFTLESS_RETURN_IF_ERROR(model_format);
  const bool has_version_3_rules =
      *model_format >= 3 || options.release == "0.1.2" || options.release == "183e2a3";
  const Result<ParsedKeys> keys =
      read_file(options.directory / manifest.keys->name).map([&](const std::string& lines) {
        return parse_key_lines_with_rules(lines, has_version_3_rules ? 3 : 2);
      });
  DRIFTLESS_RETURN_IF_ERROR(keys);
  for (const Error& error : keys->errors) {
    print_diagnostic("{}: {}\n", manifest.keys->name, make_printable(error.message));
  }
  DRIFTLESS_RETURN_IF_ERROR(check_backup_keys(*keys, options.skips_invalid_lines));
  const bool is_release_unknown = !manifest.has_value_rules && *model_format < 3 && options.release.empty();
  for (const proto::ApiKey& key : keys->list.keys()) {
    if (is_release_unknown && !key.is_revoked() && !key.allow_filter().empty()) {
      print_diagnostic(
          "the API key {} gets the stricter rules of 0.1.1: if 0.1.2 wrote this backup, restore it into "
          "a new cluster with "
          "--written-by 0.1.2\n",
          make_printable(key.name()));
    }
  }
  return keys->list;
}

Status restore_passages(GatewayClient& client, const ExportSourceOptions& options,
                        const BackupManifest& manifest, uint64_t attempt_id) {
  FileLoadOptions load_options{.date_order = "keep"};
  // A later line of a legacy backup may stem from an update that removed a field.
  load_options.may_remove_walls = true;
  load_options.skips_invalid_lines = options.skips_invalid_lines;
  load_options.is_restore = true;
  load_options.extra_headers.emplace_back(kRestoreAttemptHeader, std::to_string(attempt_id));
  for (const BackupFile& file : manifest.passage_files) {
    load_options.files.push_back(options.directory / file.name);
  }
  DRIFTLESS_RETURN_IF_ERROR(load_files(client, load_options));
  return mark_incomplete_documents(client, options.directory, manifest, attempt_id);
}

Status visit_export_metadata(const std::filesystem::path& directory, const BackupManifest& manifest,
                             const std::function<void(std::string_view)>& visit) {
  const auto visit_line = [&](const InputLine& line) {
    // The load names an invalid line. A delete, which exports before version 4 have, has no metadata.
    if (const Result<boost::json::value> passage = parse_json(line.text);
        passage && passage->is_object() && !passage->get_object().contains("delete")) {
      const boost::json::value* metadata = passage->get_object().if_contains("metadata");
      visit(metadata == nullptr ? "{}" : format_json(*metadata));
    }
    return Status();
  };
  for (const BackupFile& file : manifest.passage_files) {
    DRIFTLESS_RETURN_IF_ERROR(visit_file_lines(directory / file.name, visit_line));
  }
  return {};
}

}  // namespace

Result<RestoreSource> open_export_source(const ExportSourceOptions& options) {
  const Result<BackupManifest> manifest = verify_backup(options.directory);
  DRIFTLESS_RETURN_IF_ERROR(manifest);
  RestoreSource source{
      .id = manifest->backup_id, .space = manifest->space, .has_passages = manifest->line_count != 0};
  DRIFTLESS_RETURN_IF_ERROR(read_backup_file(options.directory, manifest->model).map([&](std::string bytes) {
    source.model_bytes = std::move(bytes);
  }));
  if (manifest->schema) {
    DRIFTLESS_RETURN_IF_ERROR(
        read_backup_file(options.directory, *manifest->schema).and_then(parse_schema).map([&](Schema schema) {
          source.schema = std::move(schema);
        }));
  }
  if (manifest->keys) {
    DRIFTLESS_RETURN_IF_ERROR(read_keys(options, *manifest, source.model_bytes).map([&](proto::KeyList keys) {
      source.keys = std::move(keys);
    }));
  }
  source.restore_passages = [options, files = *manifest](GatewayClient& client, uint64_t attempt_id) {
    return restore_passages(client, options, files, attempt_id);
  };
  source.visit_metadata = std::bind_front(visit_export_metadata, options.directory, *manifest);
  fmt::print("verified the backup of {}: {} passages in space {}\n", make_printable(manifest->start_time),
             manifest->line_count, make_printable(manifest->space));
  return source;
}

}  // namespace driftless
