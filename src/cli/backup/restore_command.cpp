#include <CLI/CLI.hpp>

#include "cli/admin/space_commands.h"
#include "cli/backup/export_client.h"
#include "cli/backup/key_backup.h"
#include "cli/backup/manifest.h"
#include "cli/commands.h"
#include "cli/passages/load_files.h"
#include "common/files/file.h"
#include "common/json.h"
#include "embedding/model/model_contents.h"
#include "security/key_export.h"

namespace driftless {
namespace {

struct RestoreOptions {
  ClientOptions client;
  std::filesystem::path directory;
  bool is_verification_only = false;
  bool is_merge = false;
};

// Reads each shard, because the passage count in the cluster state may lag.
Status check_cluster_is_empty(GatewayClient& client) {
  const Result<uint32_t> shard_count = fetch_shard_count(client);
  DRIFTLESS_RETURN_IF_ERROR(shard_count);
  for (uint32_t shard_index = 0; shard_index < *shard_count; ++shard_index) {
    const Result<ExportPage> page = fetch_page(client, {.shard = ShardId{shard_index}});
    DRIFTLESS_RETURN_IF_ERROR(page);
    if (!page->lines.empty()) {
      return make_error(ErrorCode::kConflict,
                        "the cluster is not empty. To finish an interrupted restore, or to overwrite the "
                        "passages that the backup also has, add --merge");
    }
  }
  return {};
}

Status restore_model(GatewayClient& client, const RestoreOptions& options, const BackupManifest& manifest) {
  const Result<boost::json::object> state = client.request_json({.target = "/v1/cluster"});
  DRIFTLESS_RETURN_IF_ERROR(state);
  const std::string_view space = state->at("space").as_string();
  if (space == manifest.space) {
    return {};
  }
  const std::filesystem::path model_path = options.directory / manifest.model.name;
  // A merge must not change the answers for the passages that the cluster already has.
  if (options.is_merge) {
    return make_error(ErrorCode::kSpaceMismatch,
                      "the cluster is in space {}, but the backup is in space {}. First run: driftless space "
                      "upgrade --wait --model {}",
                      space, manifest.space, model_path.string());
  }
  return read_file(model_path).and_then([&](std::string bundle_bytes) {
    return upgrade_space(client, std::move(bundle_bytes), /*should_wait=*/true);
  });
}

Status restore_keys(KeyInstaller& installer, const RestoreOptions& options, const BackupManifest& manifest) {
  if (!manifest.keys) {
    fmt::print("a backup of format 1 holds no API keys{}\n",
               installer.is_cluster_open() ? ", and this cluster needs none" : "");
    return {};
  }
  // The backups of value rules 2 and 3 have one format, but only the latter can hold a model of format 3.
  const Result<uint32_t> model_format =
      read_file(options.directory / manifest.model.name).and_then([](const std::string& bytes) {
        return parse_model_contents(bytes).map(
            [](const ModelContents& model) { return model.format_version; });
      });
  DRIFTLESS_RETURN_IF_ERROR(model_format);
  const Result<ParsedKeys> keys =
      read_file(options.directory / manifest.keys->name).map([&](const std::string& lines) {
        return parse_key_lines_with_rules(lines,
                                          *model_format < 3 ? ValueRules::kVersion2 : ValueRules::kVersion3);
      });
  DRIFTLESS_RETURN_IF_ERROR(keys);
  // An earlier release accepted walls that this one refuses. They must not block the passages.
  for (const Error& error : keys->errors) {
    fmt::print(stderr, "not restored from {}: {}\n", manifest.keys->name, make_printable(error.message));
  }
  return installer.install_keys(keys->list);
}

Status restore_backup(const RestoreOptions& options) {
  const Result<BackupManifest> manifest = verify_backup(options.directory);
  DRIFTLESS_RETURN_IF_ERROR(manifest);
  fmt::print("verified the backup of {}: {} passages in space {}\n", make_printable(manifest->start_time),
             manifest->line_count, make_printable(manifest->space));
  if (options.is_verification_only) {
    return {};
  }
  Result<KeyInstaller> installer = KeyInstaller::connect(options.client);
  DRIFTLESS_RETURN_IF_ERROR(installer);
  if (!options.is_merge) {
    DRIFTLESS_RETURN_IF_ERROR(check_cluster_is_empty(installer->get_client()));
  }
  DRIFTLESS_RETURN_IF_ERROR(restore_model(installer->get_client(), options, *manifest));
  DRIFTLESS_RETURN_IF_ERROR(restore_keys(*installer, options, *manifest));
  LoadOptions load_options{.date_order = "keep"};
  // A later line of the backup may stem from an update that removed a field.
  load_options.may_remove_walls = true;
  for (const BackupFile& file : manifest->passage_files) {
    load_options.files.push_back(options.directory / file.name);
  }
  const Status loaded = load_files(installer->get_client(), load_options);
  const Status revoked = installer->revoke_temporary_key();
  return loaded ? revoked : loaded;
}

}  // namespace

void add_restore_command(CLI::App& app) {
  auto options = std::make_shared<RestoreOptions>();
  CLI::App* command = app.add_subcommand("restore", "Verify a backup, and write it to an empty cluster");
  command->add_option("directory", options->directory, "The directory that `backup` wrote")
      ->required()
      ->check(CLI::ExistingDirectory);
  command->add_flag("--verify-only", options->is_verification_only, "Check the checksums; needs no cluster");
  command->add_flag("--merge", options->is_merge,
                    "Accept a cluster with passages, and overwrite those that the backup also has");
  add_client_options(*command, options->client);
  command->callback([options] { exit_on_error(restore_backup(*options)); });
}

}  // namespace driftless
