#include <absl/cleanup/cleanup.h>
#include <fmt/chrono.h>

#include <CLI/CLI.hpp>

#include "cli/backup/passage_export.h"
#include "cli/backup/repository_client.h"
#include "cli/backup/schema_backup.h"
#include "cli/client/progress_bar.h"
#include "cli/commands.h"
#include "cli/standard_streams.h"
#include "common/files/file.h"
#include "common/json.h"
#include "schema/schema_export.h"
#include "security/backup_keys.h"

namespace driftless {
namespace {

namespace fs = std::filesystem;

struct BackupOptions {
  fs::path directory;
  uint32_t concurrency = 8;
  std::string repository;
  bool is_full = false;
};

constexpr const char* kClaimName = "export-in-progress";

// Creates kClaimName in an empty directory. Of several concurrent calls, at most one succeeds.
Status claim_empty_directory(const fs::path& directory) {
  std::error_code error;
  if (fs::create_directories(directory, error)) {
    fs::permissions(directory, fs::perms::owner_all, error);
  }
  bool is_claimed =
      !error && fs::is_empty(directory, error) && fs::create_directory(directory / kClaimName, error);
  // Another export may have begun and ended since the directory was empty.
  if (is_claimed && std::distance(fs::directory_iterator(directory, error), {}) != 1) {
    fs::remove(directory / kClaimName, error);
    is_claimed = false;
  }
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot create {}: {}", directory.string(), error.message());
  }
  if (!is_claimed) {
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

void print_warnings(const std::vector<std::string>& warnings) {
  for (const std::string& warning : warnings) {
    print_diagnostic("{}\n", warning);
  }
}

Status save_schema(GatewayClient& gateway, const std::string& start_text, const fs::path& directory,
                   BackupManifest& manifest) {
  const Result<BackupSchema> schema =
      fetch_schema_text(gateway).and_then(std::bind_front(select_backup_schema, start_text));
  DRIFTLESS_RETURN_IF_ERROR(schema);
  print_warnings(schema->warnings);
  return write_backup_file(directory, "schema.json", schema->text).map([&](BackupFile file) {
    manifest.schema = std::move(file);
  });
}

Status save_keys(const ExportClient& client, const std::string& start_lines, const fs::path& directory,
                 BackupManifest& manifest) {
  const Result<BackupKeys> keys =
      client.fetch_key_lines().and_then(std::bind_front(select_backup_keys, start_lines));
  DRIFTLESS_RETURN_IF_ERROR(keys);
  print_warnings(keys->warnings);
  return write_backup_file(directory, "api-keys.ndjson", keys->lines).map([&](BackupFile file) {
    manifest.keys = std::move(file);
  });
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
  const Result<std::string> start_schema = fetch_schema_text(gateway);
  DRIFTLESS_RETURN_IF_ERROR(start_schema);
  DRIFTLESS_RETURN_IF_ERROR(claim_empty_directory(options.directory));
  const absl::Cleanup release_claim = [&] {
    std::error_code error;
    fs::remove(options.directory / kClaimName, error);
  };

  const Status exported =
      save_passages(*client, options, progress, manifest)
          .and_then([&] { return save_schema(gateway, *start_schema, options.directory, manifest); })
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

Status add_repository_backup(GatewayClient& gateway, const BackupOptions& options) {
  // A wrong URL fails here at once, and before the repository is created.
  DRIFTLESS_RETURN_IF_ERROR(gateway.send({.target = "/healthz"}));
  const Result<proto::RepositoryLocation> location =
      resolve_repository(options.repository, /*may_create=*/true);
  DRIFTLESS_RETURN_IF_ERROR(location);
  ProgressBar progress("shards");
  boost::json::object request{{"full", options.is_full}};
  Result<boost::json::object> reply;
  while (reply = send_repository_request(gateway, "create", *location, request),
         reply && !reply->at("finished").as_bool()) {
    request = {{"backup", reply->at("backup")}};
    const auto saved_count = reply->at("saved_shard_count").to_number<uint32_t>();
    progress.update(saved_count, saved_count / reply->at("shard_count").to_number<double>());
  }
  progress.clear();
  DRIFTLESS_RETURN_IF_ERROR(reply);
  print_warnings(boost::json::value_to<std::vector<std::string>>(reply->at("warnings")));
  fmt::print("backup {}: {} passages saved to {} in {:.1f} s; {} of its {} bytes were uploaded\n",
             std::string_view(reply->at("backup").as_string()),
             reply->at("passage_count").to_number<uint64_t>(), location->url(),
             progress.get_elapsed_seconds(), reply->at("uploaded_bytes").to_number<uint64_t>(),
             reply->at("size_bytes").to_number<uint64_t>());
  return {};
}

}  // namespace

void add_backup_command(CLI::App& app) {
  auto options = std::make_shared<BackupOptions>();
  CLI::App* command =
      app.add_subcommand("backup", "Copy the passages, schema, model and API keys of a running cluster");
  CLI::App* destination = command->add_option_group("Destination")->require_option(1);
  destination->add_option("directory", options->directory,
                          "A new or empty directory, for an export as ordinary files");
  CLI::Option* repository = destination->add_option(
      "--repository", options->repository,
      "A directory or s3://BUCKET/PREFIX, to which the nodes add an incremental backup");
  command->add_flag("--full", options->is_full, "Reuse nothing of the repository's earlier backups")
      ->needs(repository);
  command->add_option("--concurrency", options->concurrency, "Shards that an export reads at a time")
      ->check(CLI::Range(1, 64))
      ->capture_default_str()
      ->excludes(repository);
  set_client_callback(*command, [options, repository](GatewayClient& client) {
    return repository->empty() ? create_backup(client, *options) : add_repository_backup(client, *options);
  });
}

}  // namespace driftless
