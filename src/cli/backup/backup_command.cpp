#include <fmt/chrono.h>

#include <CLI/CLI.hpp>

#include "cli/backup/changed_documents.h"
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
Result<std::vector<PageRange>> export_pages(const ExportClient& client, uint32_t concurrency,
                                            size_t shard_count, PassageFileWriter& writer,
                                            Callback<void(uint64_t line_count)> on_page) {
  std::vector<PageRange> ranges;
  std::deque<std::future<Result<ExportPage>>> pages;
  const auto request_page = [&](const ExportCursor& cursor) {
    pages.push_back(std::async(std::launch::async, &ExportClient::fetch_page, &client, cursor));
  };
  uint32_t started_count = 0;
  while (started_count < shard_count || !pages.empty()) {
    while (started_count < shard_count && pages.size() < concurrency) {
      request_page({.shard = ShardId{started_count++}});
    }
    Result<ExportPage> page = pages.front().get();
    pages.pop_front();
    DRIFTLESS_RETURN_IF_ERROR(page);
    Version last_version = std::numeric_limits<Version>::max();
    if (const std::optional<ExportCursor>& next = page->next) {
      last_version = next->after_version;
      request_page(*next);
    }
    if (const uint64_t line_count = std::ranges::count(page->lines, '\n'); line_count != 0) {
      ranges.push_back({page->cursor.shard, page->cursor.after_version, last_version, line_count});
      on_page(line_count);
    }
    DRIFTLESS_RETURN_IF_ERROR(writer.add_page(std::move(page->lines)));
  }
  return ranges;
}

Status save_passages(const ExportClient& client, const BackupOptions& options, double expected_count,
                     ProgressBar& progress, BackupManifest& manifest) {
  Result<ClusterWriteState> start = client.fetch_write_state();
  DRIFTLESS_RETURN_IF_ERROR(start);
  PassageFileWriter writer(options.directory);
  auto pages = export_pages(
      client, options.concurrency, start->last_versions.size(), writer, [&](uint64_t line_count) {
        manifest.line_count += line_count;
        progress.update(manifest.line_count, std::min(1.0, manifest.line_count / expected_count));
      });
  DRIFTLESS_RETURN_IF_ERROR(pages);
  Result<ClusterWriteState> end = client.fetch_write_state();
  DRIFTLESS_RETURN_IF_ERROR(end);

  PassageExport exported{std::move(*start), std::move(*end), std::move(*pages)};
  const Result<std::vector<BackupFile>> page_files = writer.finish();
  DRIFTLESS_RETURN_IF_ERROR(page_files);
  for (const BackupFile& file : *page_files) {
    exported.files.push_back(options.directory / file.name);
  }
  DRIFTLESS_RETURN_IF_ERROR(export_changed_documents(client, exported, writer, manifest));
  return writer.finish().map(
      [&](std::vector<BackupFile> files) { manifest.passage_files = std::move(files); });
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
  ProgressBar progress("passages");
  BackupManifest manifest{.start_time = fmt::format("{:%FT%TZ}", fmt::gmtime(std::time(nullptr)))};
  const Result<ExportClient> client = ExportClient::connect(gateway);
  DRIFTLESS_RETURN_IF_ERROR(client);
  const Result<std::string> start_key_lines = client->fetch_key_lines();
  DRIFTLESS_RETURN_IF_ERROR(start_key_lines);
  DRIFTLESS_RETURN_IF_ERROR(create_empty_directory(options.directory));

  const Status exported =
      save_passages(*client, options, estimate_passage_count(gateway), progress, manifest)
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
      app.add_subcommand("backup", "Copy the passages, model and API keys of a running cluster");
  command->add_option("directory", options->directory, "A new or empty directory")->required();
  command->add_option("--concurrency", options->concurrency, "Shards that are read at a time")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  set_client_callback(*command, [options](GatewayClient& client) { return create_backup(client, *options); });
}

}  // namespace driftless
