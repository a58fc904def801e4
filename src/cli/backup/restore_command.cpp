#include <CLI/CLI.hpp>

#include "cli/admin/space_commands.h"
#include "cli/backup/key_backup.h"
#include "cli/backup/key_revival.h"
#include "cli/backup/restore_source.h"
#include "cli/backup/schema_backup.h"
#include "cli/client/controller_requests.h"
#include "cli/client/filter_expression.h"
#include "cli/commands.h"
#include "cli/standard_streams.h"
#include "common/json.h"
#include "common/random_id.h"

namespace driftless {
namespace {

struct RestoreOptions {
  ClientOptions client;
  ExportSourceOptions export_source;
  RepositorySourceOptions repository_source;
  bool uses_repository = false;
  std::vector<std::string> filter_expressions;
  bool skips_unreadable = false;
  bool is_verification_only = false;
  bool is_only_missing = false;
  bool is_merge = false;
  KeyRevival key_revival;
};

Result<boost::json::object> fetch_cluster_state(GatewayClient& client) {
  return retry_transient_errors([&] { return client.request_json({.target = "/v1/cluster"}); });
}

Status restore_model(GatewayClient& client, const RestoreSource& source) {
  const Result<boost::json::object> state = fetch_cluster_state(client);
  DRIFTLESS_RETURN_IF_ERROR(state);
  return state->at("space").as_string() == source.space
             ? Status()
             : upgrade_space(client, source.model_bytes, /*should_wait=*/true);
}

struct BeginReply {
  bool is_finished = false;
  bool has_passages = false;  // Set only with is_finished, and never by a gateway of 0.3.0.
};

// The cluster serves nothing from the beginning of a restore until its end.
Result<BeginReply> close_cluster(GatewayClient& client, const RestoreSource& source, uint64_t attempt_id,
                                 bool is_merge) {
  const auto send_begin = [&](uint64_t backup_id) {
    return client.send_with_retries({"POST", fmt::format("/v1/restore/begin?backup={}&attempt={}&resume={:d}",
                                                         backup_id, attempt_id, is_merge)});
  };
  Result<HttpResponse> response = send_begin(source.id);
  if (!response && response.error().code == ErrorCode::kPreconditionFailed && source.resumable_id != 0) {
    response = send_begin(source.resumable_id);
  }
  return response.and_then([](const HttpResponse& reply) { return parse_json(reply.body); })
      .map([](const boost::json::value& reply) {
        const boost::json::value* is_empty = reply.as_object().if_contains("empty");
        return BeginReply{reply.at("finished").as_bool(), is_empty != nullptr && !is_empty->as_bool()};
      });
}

// Opens the cluster again. It fails if the cluster has a passage.
Status cancel_attempt(GatewayClient& client, uint64_t attempt_id) {
  DRIFTLESS_RETURN_IF_ERROR(
      client.send_with_retries({"POST", fmt::format("/v1/restore/cancel?attempt={}", attempt_id)}));
  return {};
}

tl::unexpected<Error> make_unfinished_error(const Error& cause) {
  return make_error(cause.code, "the restore has not finished, so run it again with --merge: {}",
                    cause.message);
}

// Only a controller knows the splits, so this waits for one if the model has to change.
Result<bool> has_blocking_split(GatewayClient& client, const RestoreSource& source) {
  const Result<boost::json::object> state = fetch_cluster_state(client);
  DRIFTLESS_RETURN_IF_ERROR(state);
  bool has_split = false;
  if (state->at("space").as_string() != source.space) {
    DRIFTLESS_RETURN_IF_ERROR(wait_for_state(client, [&](const boost::json::object& current) -> Result<bool> {
      has_split = !current.at("split").is_null();
      return true;
    }));
  }
  return has_split;
}

// Like close_cluster. An upgrade of the model waits for a split, which cannot finish in a closed cluster, so
// the cluster is opened for the duration of such a split.
Result<BeginReply> begin_attempt(GatewayClient& client, const RestoreSource& source, uint64_t attempt_id,
                                 bool is_merge) {
  while (true) {
    Result<BeginReply> reply = close_cluster(client, source, attempt_id, is_merge);
    if (!reply || reply->is_finished) {
      return reply;
    }
    const Result<bool> has_split = has_blocking_split(client, source);
    if (!has_split) {
      return make_unfinished_error(has_split.error());
    }
    if (!*has_split) {
      return reply;
    }
    DRIFTLESS_RETURN_IF_ERROR(cancel_attempt(client, attempt_id));
    print_diagnostic("waiting for the cluster's splits, which must precede the change of its model\n");
    DRIFTLESS_RETURN_IF_ERROR(wait_for_state(client, [](const boost::json::object& current) -> Result<bool> {
      return current.at("split").is_null();
    }));
  }
}

Status install_keys(KeyInstaller& installer, const RestoredKeys& keys) {
  // An interruption must not leave a key whose secret nobody has.
  if (!keys.new_admin_secret.empty()) {
    fmt::print("the new admin key {} has the secret {}\n", keys.new_admin_name, keys.new_admin_secret);
    DRIFTLESS_RETURN_IF_ERROR(flush_standard_output());
  }
  if (keys.withheld_count != 0) {
    print_diagnostic(
        "{} API keys are not restored, because they may have been revoked since the backup. To restore them, "
        "run this command again with --merge --revive-keys\n",
        keys.withheld_count);
  }
  return installer.install_keys(keys.list);
}

// Writes the schema, the keys and the passages. Only a refusal makes it search the backup for a declaration
// that the passages do not fit.
Status restore_contents(KeyInstaller& installer, const RestoreSource& source, const RestoredKeys& keys,
                        uint64_t attempt_id) {
  bool has_installed_keys = false;
  const auto write_contents = [&](const std::set<std::string>& excluded_fields) -> Status {
    DRIFTLESS_RETURN_IF_ERROR(restore_schema(installer.get_client(), source.schema, excluded_fields));
    if (!has_installed_keys) {
      DRIFTLESS_RETURN_IF_ERROR(install_keys(installer, keys));
      has_installed_keys = true;
    }
    return source.restore_passages(installer.get_client(), attempt_id);
  };
  Status status = write_contents({});
  if (status || status.error().code != ErrorCode::kInvalidArgument) {
    return status;
  }
  const Result<std::set<std::string>> unfit_fields = find_unfit_fields(source);
  DRIFTLESS_RETURN_IF_ERROR(unfit_fields);
  return unfit_fields->empty() ? status : write_contents(*unfit_fields);
}

Status run_attempt(KeyInstaller& installer, const RestoreSource& source, const RestoredKeys& keys,
                   uint64_t attempt_id) {
  DRIFTLESS_RETURN_IF_ERROR(restore_model(installer.get_client(), source));
  if (!source.keys) {
    fmt::print("a backup of format 1 holds no API keys{}\n",
               installer.is_cluster_open() ? ", and this cluster needs none" : "");
  }
  DRIFTLESS_RETURN_IF_ERROR(installer.replace_excluded_key(keys.list));
  DRIFTLESS_RETURN_IF_ERROR(restore_contents(installer, source, keys, attempt_id));
  // The walls come last, because they may exclude the key that writes the passages.
  DRIFTLESS_RETURN_IF_ERROR(installer.install_walls(keys.list));
  DRIFTLESS_RETURN_IF_ERROR(installer.get_client().send_with_retries(
      {"POST", fmt::format("/v1/restore/finish?attempt={}", attempt_id)}));
  return {};
}

// The finished restore may be an earlier one, if the interrupted command has never reached the cluster.
Status report_finished_restore(GatewayClient& client, const RestoreSource& source, bool has_passages) {
  const Result<boost::json::value> reply =
      client.send_with_retries({"POST", "/v1/count", "{}"}).and_then([](const HttpResponse& response) {
        return parse_json(response.body);
      });
  DRIFTLESS_RETURN_IF_ERROR(reply);
  // The count omits the passages that a wall hides from the client.
  if (source.has_passages && !has_passages && reply->at("count") == 0) {
    return make_error(
        ErrorCode::kConflict,
        "a restore of this backup has finished, but the cluster has been emptied since: to restore "
        "it again, run the command without --merge");
  }
  fmt::print("the restore of this backup has already finished, so no passage is written\n");
  return {};
}

Status restore_empty_cluster(const RestoreOptions& options, const RestoreSource& source) {
  const uint64_t attempt_id = generate_random_id();
  Result<KeyInstaller> installer = KeyInstaller::connect(options.client);
  DRIFTLESS_RETURN_IF_ERROR(installer);
  Result<RestoredKeys> keys = installer->has_keys().and_then([&](bool has_target_keys) {
    return select_restored_keys(source.keys.value_or(proto::KeyList()), options.key_revival,
                                options.client.api_key, has_target_keys, installer->needs_api_key());
  });
  if (!keys) {
    const bool may_be_installed = keys.error().code == ErrorCode::kUnauthenticated && options.is_merge;
    return make_error(
        keys.error().code, "{}{}", keys.error().message,
        may_be_installed ? ". If the API keys are already restored, pass one of their admin keys as --api-key"
                         : "");
  }
  DRIFTLESS_RETURN_IF_ERROR(installer->check_keys_installable(keys->list));
  // The walls of the resumed restore may exclude the key. Its first attempt has checked the filter.
  if (Status status = source.check_filter ? source.check_filter(installer->get_client()) : Status();
      !status && !(options.is_merge && status.error().code == ErrorCode::kForbidden)) {
    return status;
  }
  const Result<BeginReply> reply =
      begin_attempt(installer->get_client(), source, attempt_id, options.is_merge);
  DRIFTLESS_RETURN_IF_ERROR(reply);
  if (reply->is_finished) {
    Status status = report_finished_restore(installer->get_client(), source, reply->has_passages);
    // The restore has installed the walls, and administrators may have changed them since.
    if (status && (options.key_revival.revives_all_keys || !options.key_revival.revoked_names.empty())) {
      keys->withheld_count = 0;
      status =
          install_keys(*installer, *keys).and_then([&] { return installer->wait_for_wall_conversion(); });
    }
    DRIFTLESS_RETURN_IF_ERROR(installer->revoke_temporary_keys());
    return status;
  }
  // Only the reply tells the target of a restore from a cluster in use, whose declarations need not fit.
  if (const Status status = prepare_target_schema(installer->get_client(), source); !status) {
    return cancel_attempt(installer->get_client(), attempt_id) ? status
                                                               : make_unfinished_error(status.error());
  }
  const Status restored = run_attempt(*installer, source, *keys, attempt_id);
  const Status converted = restored ? installer->wait_for_wall_conversion() : Status();
  const Status revoked = installer->revoke_temporary_keys();
  if (!restored) {
    return make_unfinished_error(restored.error());
  }
  return converted ? revoked : converted;
}

Status restore_backup(RestoreOptions& options) {
  RepositorySourceOptions& repository = options.repository_source;
  DRIFTLESS_RETURN_IF_ERROR(
      parse_filter_expressions("--filter", options.filter_expressions, options.skips_unreadable)
          .map([&](boost::json::object filter) { repository.filter = std::move(filter); }));
  repository.skips_invalid_keys = options.export_source.skips_invalid_lines;
  if (options.is_only_missing) {
    return GatewayClient::create(options.client).and_then([&](const auto& client) {
      return restore_missing(*client, repository);
    });
  }
  if (options.uses_repository && options.is_verification_only) {
    return verify_repository_backup(repository);
  }
  const Result<RestoreSource> source = options.uses_repository ? open_repository_source(repository)
                                                               : open_export_source(options.export_source);
  DRIFTLESS_RETURN_IF_ERROR(source);
  return options.is_verification_only ? Status() : restore_empty_cluster(options, *source);
}

}  // namespace

void add_restore_command(CLI::App& app) {
  auto options = std::make_shared<RestoreOptions>();
  CLI::App* command = app.add_subcommand(
      "restore", "Write a backup to an empty cluster, or its deleted passages to a live one");
  CLI::App* source = command->add_option_group("Source")->require_option(1);
  source->add_option("directory", options->export_source.directory, "The directory that `backup` wrote");
  CLI::Option* repository = source->add_option("--repository", options->repository_source.repository,
                                               "A directory or s3://BUCKET/PREFIX");
  command
      ->add_option("--backup", options->repository_source.backup_id, "The backup's ID; by default the latest")
      ->check([](const std::string& id) { return id.empty() ? "the ID is empty" : ""; })
      ->needs(repository);
  command
      ->add_option("--filter", options->filter_expressions,
                   "Restore only these passages: FIELD=VALUE; also !=, <, <=, > and >=; repeatable")
      ->allow_extra_args(false)
      ->needs(repository);
  command->add_flag("--skip-unreadable", options->skips_unreadable, kSkipUnreadableHelp)->needs(repository);
  CLI::Option* only_missing =
      command
          ->add_flag("--only-missing", options->is_only_missing,
                     "Add the passages that a live cluster lacks, and change nothing else")
          ->needs(repository);
  command
      ->add_flag("--allow-wall-removal", options->repository_source.may_remove_walls,
                 "Also add passages that were deleted with other metadata than the backup has")
      ->needs(only_missing);
  command->add_flag("--verify-only", options->is_verification_only, "Check the checksums; needs no cluster")
      ->excludes(only_missing);
  command->add_flag("--merge", options->is_merge,
                    "Resume an interrupted restore of this backup; write nothing if it has finished");
  command
      ->add_flag("--skip-invalid", options->export_source.skips_invalid_lines,
                 "Leave out the API keys and passages that this release refuses, instead of failing")
      ->excludes(only_missing);
  command
      ->add_flag("--ignore-damaged-backups", options->repository_source.ignores_damaged_backups,
                 "Restore without the walls and revocations of a later backup that is damaged")
      ->needs(repository)
      ->excludes(only_missing);
  command
      ->add_option(
          "--written-by", options->export_source.release,
          "The release that wrote the backup, which decides how its keys' allow filters compare values")
      ->check(CLI::IsMember({"0.1.1", "0.1.2", "5c69bda", "183e2a3"}))
      ->excludes(repository);
  command
      ->add_flag("--revive-keys", options->key_revival.revives_all_keys,
                 "Restore the API keys that were valid in the backup, even if they have been revoked since")
      ->excludes(only_missing);
  command
      ->add_option("--revoke-key", options->key_revival.revoked_names,
                   "Restore this key as revoked; repeatable")
      ->allow_extra_args(false)
      ->excludes(only_missing);
  add_client_options(*command, options->client);
  command->callback([options, repository] {
    options->uses_repository = !repository->empty();
    exit_on_error(restore_backup(*options));
  });
}

}  // namespace driftless
