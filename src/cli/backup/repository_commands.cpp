// `driftless backups`: list, verify and prune.
#include <CLI/CLI.hpp>

#include "backup/prune.h"
#include "backup/repository_json.h"
#include "cli/backup/repository_client.h"
#include "cli/commands.h"
#include "cli/standard_streams.h"
#include "common/json.h"

namespace driftless {
namespace {

struct RepositoryOptions {
  std::string repository;
  std::string backup_id;
  std::optional<uint32_t> keep_last_count;
  std::optional<uint32_t> keep_day_count;
  bool aborts_unfinished_backups = false;
  bool is_json = false;
};

Result<std::unique_ptr<ObjectStore>> open_store(const RepositoryOptions& options) {
  return resolve_repository(options.repository, /*may_create=*/false).and_then([](const auto& location) {
    return open_repository(location);
  });
}

Status print_backups(const RepositoryOptions& options) {
  const auto entries = open_store(options).and_then([](const auto& store) { return list_backups(*store); });
  DRIFTLESS_RETURN_IF_ERROR(entries);
  boost::json::array backups;
  std::ranges::transform(*entries, std::back_inserter(backups), format_backup_entry);
  if (options.is_json) {
    fmt::print("{}\n", format_json(boost::json::object{{"backups", backups}}));
    return {};
  }
  constexpr std::string_view kRowFormat = "{:<17}  {:<10}  {:<20}  {:>12}  {:>14}  {:>14}\n";
  fmt::print(kRowFormat, "BACKUP", "STATE", "START", "PASSAGES", "BYTES", "UPLOADED");
  for (boost::json::value& backup : backups) {
    const auto format_member = [&](const char* name) {
      const boost::json::value& value = backup.as_object()[name];
      return value.is_null() ? "-" : value.is_string() ? std::string(value.get_string()) : format_json(value);
    };
    fmt::print(kRowFormat, format_member("backup"), format_member("state"), format_member("start_time"),
               format_member("passage_count"), format_member("size_bytes"), format_member("uploaded_bytes"));
  }
  return {};
}

Status verify_on_nodes(GatewayClient& client, const RepositoryOptions& options) {
  const Result<proto::RepositoryLocation> location =
      resolve_repository(options.repository, /*may_create=*/false);
  DRIFTLESS_RETURN_IF_ERROR(location);
  DRIFTLESS_RETURN_IF_ERROR(client.send({.target = "/healthz"}));
  boost::json::object request;
  if (!options.backup_id.empty()) {
    request["backup"] = options.backup_id;
  }
  return run_pack_steps(client, "verify", *location, request).map([](const boost::json::object& reply) {
    fmt::print("verified the backup {}: {} passages\n", std::string_view(reply.at("backup").as_string()),
               reply.at("matched").to_number<uint64_t>());
  });
}

Status prune_backups(const RepositoryOptions& options) {
  Result<RetentionPolicy> policy =
      make_retention_policy(options.keep_last_count, options.keep_day_count, std::time(nullptr));
  DRIFTLESS_RETURN_IF_ERROR(policy);
  policy->aborts_unfinished_backups = options.aborts_unfinished_backups;
  const Result<PruneResult> result = open_store(options).and_then(
      [&](const auto& store) { return prune_repository(*store, *policy, [] { return false; }); });
  DRIFTLESS_RETURN_IF_ERROR(result);
  for (const std::string& id : result->removed_ids) {
    fmt::print("removed the backup {}\n", id);
  }
  fmt::print("{} objects deleted\n", result->deleted_object_count);
  if (!result->blocking_id.empty()) {
    print_diagnostic(
        "the backup {} is unfinished or damaged, so unused packs stay until a later prune. If it is "
        "unfinished "
        "and no longer runs, add --abort-unfinished\n",
        result->blocking_id);
  }
  return {};
}

}  // namespace

void add_repository_commands(CLI::App& app) {
  auto options = std::make_shared<RepositoryOptions>();
  CLI::App* group = app.add_subcommand("backups", "List, verify and prune the backups of a repository");
  group->require_subcommand(1);
  const auto add_command = [&](const char* name, const char* description) {
    CLI::App* command = group->add_subcommand(name, description);
    command->add_option("--repository", options->repository, "A directory or s3://BUCKET/PREFIX")->required();
    return command;
  };

  CLI::App* list = add_command("list", "List the backups; needs no cluster");
  list->add_flag("--json", options->is_json, "Print JSON");
  list->callback([options] { exit_on_error(print_backups(*options)); });

  CLI::App* verify = add_command("verify", "Have the nodes read and check every passage of a backup");
  verify->add_option("--backup", options->backup_id, "The backup's ID; by default the latest");
  set_client_callback(*verify,
                      [options](GatewayClient& client) { return verify_on_nodes(client, *options); });

  CLI::App* prune = add_command("prune", "Remove the backups that no option keeps; needs no cluster");
  prune->add_option("--keep-last", options->keep_last_count, "Keep this many of the latest backups")
      ->check(CLI::Range(1, 1000000));
  prune
      ->add_option("--keep-days", options->keep_day_count,
                   "Keep the backups of this many days, and the latest")
      ->check(CLI::Range(1, 1000000));
  prune->add_flag("--abort-unfinished", options->aborts_unfinished_backups,
                  "Also remove the latest unfinished backups, which fail if they are still running");
  prune->callback([options] { exit_on_error(prune_backups(*options)); });
}

}  // namespace driftless
