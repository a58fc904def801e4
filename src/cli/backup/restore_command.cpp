#include <CLI/CLI.hpp>

#include "cli/admin/space_commands.h"
#include "cli/backup/incomplete_documents.h"
#include "cli/backup/key_backup.h"
#include "cli/backup/manifest.h"
#include "cli/backup/schema_backup.h"
#include "cli/commands.h"
#include "cli/passages/load_files.h"
#include "cli/standard_streams.h"
#include "common/backup_headers.h"
#include "common/files/file.h"
#include "common/json.h"
#include "common/random_id.h"
#include "embedding/model/model_contents.h"
#include "security/api_key.h"
#include "security/key_export.h"

namespace driftless {
namespace {

struct RestoreOptions {
  ClientOptions client;
  std::filesystem::path directory;
  bool is_verification_only = false;
  bool is_merge = false;
  bool skips_invalid_lines = false;
  std::string release;  // That wrote a backup without value rules. Empty if it is unknown.
};

Status restore_model(GatewayClient& client, const RestoreOptions& options, const BackupManifest& manifest) {
  const Result<boost::json::object> state =
      retry_transient_errors([&] { return client.request_json({.target = "/v1/cluster"}); });
  DRIFTLESS_RETURN_IF_ERROR(state);
  if (state->at("space").as_string() == manifest.space) {
    return {};
  }
  return read_file(options.directory / manifest.model.name).and_then([&](std::string bundle_bytes) {
    return upgrade_space(client, std::move(bundle_bytes), /*should_wait=*/true);
  });
}

Result<proto::KeyList> read_keys(const RestoreOptions& options, const BackupManifest& manifest) {
  if (!manifest.keys) {
    return proto::KeyList();
  }
  // The backups of value rules 2 and 3 have one format, but only the latter can hold a model of format 3.
  const Result<uint32_t> model_format =
      read_file(options.directory / manifest.model.name).and_then([](const std::string& bytes) {
        return parse_model_contents(bytes).map(
            [](const ModelContents& model) { return model.format_version; });
      });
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
  if (!keys->errors.empty() && !options.skips_invalid_lines) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} API keys cannot be restored: add --skip-invalid to leave them out",
                      keys->errors.size());
  }
  const bool is_release_unknown = !manifest.has_value_rules && *model_format < 3 && options.release.empty();
  proto::KeyList list = keys->list;
  for (proto::ApiKey& key : *list.mutable_keys()) {
    key.set_is_revoked(key.is_revoked() || is_temporary_key(key));
    if (is_release_unknown && !key.is_revoked() && !key.allow_filter().empty()) {
      print_diagnostic(
          "the API key {} gets the stricter rules of 0.1.1: if 0.1.2 wrote this backup, restore it into "
          "a new cluster with "
          "--written-by 0.1.2\n",
          make_printable(key.name()));
    }
  }
  return list;
}

Status restore_passages(GatewayClient& client, const RestoreOptions& options, const BackupManifest& manifest,
                        uint64_t attempt_id) {
  FileLoadOptions load_options{.date_order = "keep"};
  // A later line of a legacy backup may stem from an update that removed a field.
  load_options.may_remove_walls = true;
  load_options.skips_invalid_lines = options.skips_invalid_lines;
  load_options.is_restore = true;
  load_options.extra_headers.emplace_back(kRestoreAttemptHeader, std::to_string(attempt_id));
  for (const BackupFile& file : manifest.passage_files) {
    load_options.files.push_back(options.directory / file.name);
  }
  return load_files(client, load_options);
}

// Returns whether the restore has already finished.
Result<bool> begin_attempt(KeyInstaller& installer, const RestoreOptions& options,
                           const BackupManifest& manifest, const proto::KeyList& keys, uint64_t attempt_id) {
  GatewayClient& client = installer.get_client();
  // The cluster serves nothing from the beginning of a restore until its end.
  return installer.check_keys_installable(keys)
      .and_then([&] {
        return client.send_with_retries(
            {"POST", fmt::format("/v1/restore/begin?backup={}&attempt={}&resume={:d}", manifest.backup_id,
                                 attempt_id, options.is_merge)});
      })
      .and_then([](const HttpResponse& response) { return parse_json(response.body); })
      .map([](const boost::json::value& reply) { return reply.at("finished").as_bool(); })
      .map_error([&](Error error) {
        if (error.code == ErrorCode::kUnauthenticated && options.is_merge) {
          error.message +=
              ". If the API keys are already restored, pass an admin key of the backup as --api-key";
        }
        return error;
      });
}

Status run_attempt(KeyInstaller& installer, const RestoreOptions& options, const BackupManifest& manifest,
                   const proto::KeyList& keys, uint64_t attempt_id) {
  DRIFTLESS_RETURN_IF_ERROR(restore_model(installer.get_client(), options, manifest));
  if (!manifest.keys) {
    fmt::print("a backup of format 1 holds no API keys{}\n",
               installer.is_cluster_open() ? ", and this cluster needs none" : "");
  }
  DRIFTLESS_RETURN_IF_ERROR(restore_schema(installer.get_client(), options.directory, manifest));
  DRIFTLESS_RETURN_IF_ERROR(installer.install_keys(keys));
  DRIFTLESS_RETURN_IF_ERROR(restore_passages(installer.get_client(), options, manifest, attempt_id));
  DRIFTLESS_RETURN_IF_ERROR(
      mark_incomplete_documents(installer.get_client(), options.directory, manifest, attempt_id));
  DRIFTLESS_RETURN_IF_ERROR(installer.get_client().send_with_retries(
      {"POST", fmt::format("/v1/restore/finish?attempt={}", attempt_id)}));
  return {};
}

// The finished restore may be an earlier one, if the interrupted command has never reached the cluster.
Status report_finished_restore(GatewayClient& client, const BackupManifest& manifest) {
  const Result<boost::json::value> reply =
      client.send_with_retries({"POST", "/v1/count", "{}"}).and_then([](const HttpResponse& response) {
        return parse_json(response.body);
      });
  DRIFTLESS_RETURN_IF_ERROR(reply);
  if (manifest.line_count != 0 && reply->at("count") == 0) {
    return make_error(
        ErrorCode::kConflict,
        "a restore of this backup has finished, but the cluster has been emptied since: to restore "
        "it again, run the command without --merge");
  }
  fmt::print("the restore of this backup has already finished, so nothing is written\n");
  return {};
}

Status restore_backup(const RestoreOptions& options) {
  const Result<BackupManifest> manifest = verify_backup(options.directory);
  DRIFTLESS_RETURN_IF_ERROR(manifest);
  const Result<proto::KeyList> keys = read_keys(options, *manifest);
  DRIFTLESS_RETURN_IF_ERROR(keys);
  fmt::print("verified the backup of {}: {} passages in space {}\n", make_printable(manifest->start_time),
             manifest->line_count, make_printable(manifest->space));
  if (options.is_verification_only) {
    return {};
  }
  const uint64_t attempt_id = generate_random_id();
  Result<KeyInstaller> installer = KeyInstaller::connect(options.client);
  DRIFTLESS_RETURN_IF_ERROR(installer);
  const Result<bool> is_finished = begin_attempt(*installer, options, *manifest, *keys, attempt_id);
  DRIFTLESS_RETURN_IF_ERROR(is_finished);
  if (*is_finished) {
    Status status = report_finished_restore(installer->get_client(), *manifest);
    DRIFTLESS_RETURN_IF_ERROR(installer->revoke_temporary_keys());
    return status;
  }
  const Status restored = run_attempt(*installer, options, *manifest, *keys, attempt_id);
  const Status converted = restored ? installer->wait_for_wall_conversion() : Status();
  const Status revoked = installer->revoke_temporary_keys();
  if (!restored) {
    return make_error(restored.error().code, "the restore has not finished, so run it again with --merge: {}",
                      restored.error().message);
  }
  return converted ? revoked : converted;
}

}  // namespace

void add_restore_command(CLI::App& app) {
  auto options = std::make_shared<RestoreOptions>();
  CLI::App* command = app.add_subcommand("restore", "Verify a backup, and write it to an empty cluster");
  command->add_option("directory", options->directory, "The directory that `backup` wrote")->required();
  command->add_flag("--verify-only", options->is_verification_only, "Check the checksums; needs no cluster");
  command->add_flag("--merge", options->is_merge,
                    "Resume an interrupted restore of this backup; write nothing if it has finished");
  command->add_flag("--skip-invalid", options->skips_invalid_lines,
                    "Leave out the API keys and passages that this release refuses, instead of failing");
  command
      ->add_option(
          "--written-by", options->release,
          "The release that wrote the backup, which decides how its keys' allow filters compare values")
      ->check(CLI::IsMember({"0.1.1", "0.1.2", "5c69bda", "183e2a3"}));
  add_client_options(*command, options->client);
  command->callback([options] { exit_on_error(restore_backup(*options)); });
}

}  // namespace driftless
