#include <fmt/chrono.h>

#include <CLI/CLI.hpp>

#include "cli/backup/export_client.h"
#include "cli/backup/key_backup.h"
#include "cli/backup/passage_writer.h"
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

// For the progress bar. Returns at least 1.
double estimate_passage_count(GatewayClient& client) {
  const Result<boost::json::object> state = client.request_json({.target = "/v1/cluster"});
  return state && state->at("passage_count").is_number()
             ? std::max(1.0, state->at("passage_count").to_number<double>())
             : 1.0;
}

// Takes pages from several shards in rotation, so that a restore also writes to several shards at a time.
Status export_passages(GatewayClient& client, const BackupOptions& options, uint32_t shard_count,
                       ProgressBar& progress, BackupManifest& manifest) {
  const double expected_count = estimate_passage_count(client);
  PassageWriter writer(options.directory);
  std::deque<std::future<Result<ExportPage>>> pages;
  const auto request_page = [&](ExportCursor cursor) {
    pages.push_back(std::async(std::launch::async, fetch_page, std::ref(client), std::move(cursor)));
  };
  uint32_t started_count = 0;
  while (started_count < shard_count || !pages.empty()) {
    while (started_count < shard_count && pages.size() < options.concurrency) {
      request_page({.shard = ShardId{started_count++}});
    }
    Result<ExportPage> page = pages.front().get();
    pages.pop_front();
    DRIFTLESS_RETURN_IF_ERROR(page);
    if (page->next) {
      request_page(*page->next);
    }
    manifest.line_count += std::ranges::count(page->lines, '\n');
    progress.update(manifest.line_count, std::min(1.0, manifest.line_count / expected_count));
    DRIFTLESS_RETURN_IF_ERROR(writer.add_page(std::move(page->lines)));
  }
  return writer.finish().map(
      [&](std::vector<BackupFile> files) { manifest.passage_files = std::move(files); });
}

Status save_keys(GatewayClient& client, const fs::path& directory, BackupManifest& manifest) {
  return export_keys(client)
      .and_then(
          [&](const std::string& lines) { return write_backup_file(directory, "api-keys.ndjson", lines); })
      .map([&](BackupFile file) { manifest.keys = std::move(file); });
}

Status create_backup(GatewayClient& client, const BackupOptions& options) {
  ProgressBar progress("passages");
  BackupManifest manifest{.start_time = fmt::format("{:%FT%TZ}", fmt::gmtime(std::time(nullptr)))};
  const Result<ExportSettings> settings = fetch_export_settings(client);
  DRIFTLESS_RETURN_IF_ERROR(settings);
  DRIFTLESS_RETURN_IF_ERROR(create_empty_directory(options.directory));
  const Result<BackupFile> model_file =
      write_backup_file(options.directory, "model.bin", settings->model->get_bytes());
  DRIFTLESS_RETURN_IF_ERROR(model_file);
  manifest.model = *model_file;
  manifest.space = format_space_id(settings->model->get_space());

  // The keys come last, so that they are at least as new as every passage that they protect.
  const Status exported =
      export_passages(client, options, settings->shard_count, progress, manifest).and_then([&] {
        return save_keys(client, options.directory, manifest);
      });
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
      app.add_subcommand("backup", "Copy the passages, model and API keys of a running cluster");
  command->add_option("directory", options->directory, "A new or empty directory")->required();
  command->add_option("--concurrency", options->concurrency, "Shards that are read at a time")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  set_client_callback(*command, [options](GatewayClient& client) { return create_backup(client, *options); });
}

}  // namespace driftless
