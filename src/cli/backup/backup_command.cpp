#include <fmt/chrono.h>

#include <CLI/CLI.hpp>

#include "cli/backup/key_backup.h"
#include "cli/backup/passage_export.h"
#include "cli/backup/schema_backup.h"
#include "cli/client/progress_bar.h"
#include "cli/commands.h"
#include "common/files/file.h"
#include "common/json.h"

namespace driftless {
namespace {

namespace fs = std::filesystem;

struct BackupOptions {
  fs::path directory;
  uint32_t concurrency = 8;
};

Status create_empty_directory(const fs::path& directory) {
  std::error_code error;
  if (fs::create_directories(directory, error)) {
    fs::permissions(directory, fs::perms::owner_all, error);
  }
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot create {}: {}", directory.string(), error.message());
  }
  if (!fs::is_empty(directory)) {
    return make_error(ErrorCode::kConflict, "{} is not empty: a backup needs a new or empty directory",
                      directory.string());
  }
  return sync_directory(fs::canonical(directory).parent_path());
}

Status save_passages(const ExportClient& client, const BackupOptions& options, ProgressBar& progress,
                     BackupManifest& manifest) {
  const double expected_count = std::max<double>(1, client.get_passage_count());
  return export_passages(client, options.directory, options.concurrency, manifest, [&](uint64_t line_count) {
    progress.update(line_count, std::min(1.0, line_count / expected_count));
  });
}

Status save_keys(const ExportClient& client, const std::string& start_lines, const fs::path& directory,
                 BackupManifest& manifest) {
  return client.fetch_key_lines()
      .and_then([&](const std::string& end_lines) { return select_backup_keys(start_lines, end_lines); })
      .and_then(
          [&](const std::string& lines) { return write_backup_file(directory, "api-keys.ndjson", lines); })
      .map([&](BackupFile file) { manifest.keys = std::move(file); });
}

Status save_model(const ExportClient& client, const fs::path& directory, BackupManifest& manifest) {
  const Result<ModelBundlePointer> model = client.fetch_model();
  DRIFTLESS_RETURN_IF_ERROR(model);
  manifest.space = format_space_id((*model)->get_space());
  return write_backup_file(directory, "model.bin", (*model)->get_bytes()).map([&](BackupFile file) {
    manifest.model = std::move(file);
  });
}

Status create_backup(GatewayClient& gateway, const BackupOptions& options) {
  DRIFTLESS_RETURN_IF_ERROR(check_backup_location(options.directory));
  ProgressBar progress("passages");
  BackupManifest manifest{.start_time = fmt::format("{:%FT%TZ}", fmt::gmtime(std::time(nullptr)))};
  const Result<ExportClient> client = ExportClient::connect(gateway);
  DRIFTLESS_RETURN_IF_ERROR(client);
  const Result<std::string> start_key_lines = client->fetch_key_lines();
  DRIFTLESS_RETURN_IF_ERROR(start_key_lines);
  const Result<boost::json::array> start_fields = fetch_declared_fields(gateway);
  DRIFTLESS_RETURN_IF_ERROR(start_fields);
  DRIFTLESS_RETURN_IF_ERROR(create_empty_directory(options.directory));

  const Status exported =
      save_passages(*client, options, progress, manifest)
          .and_then([&] { return save_schema(gateway, *start_fields, options.directory, manifest); })
          .and_then([&] { return save_keys(*client, *start_key_lines, options.directory, manifest); })
          .and_then([&] { return save_model(*client, options.directory, manifest); });
  progress.clear();
  if (!exported) {
    return make_error(exported.error().code, "the backup in {} is incomplete: {}", options.directory.string(),
                      exported.error().message);
  }
  DRIFTLESS_RETURN_IF_ERROR(write_manifest(options.directory, manifest));
  fmt::print("{} passages and the model of space {} saved to {} in {:.1f} s\n", manifest.line_count,
             manifest.space, options.directory.string(), progress.get_elapsed_seconds());
  return {};
}

}  // namespace

void add_backup_command(CLI::App& app) {
  auto options = std::make_shared<BackupOptions>();
  CLI::App* command =
      app.add_subcommand("backup", "Copy the passages, schema, model and API keys of a running cluster");
  command->add_option("directory", options->directory, "A new or empty directory")->required();
  command->add_option("--concurrency", options->concurrency, "Shards that are read at a time")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  set_client_callback(*command, [options](GatewayClient& client) { return create_backup(client, *options); });
}

}  // namespace driftless
