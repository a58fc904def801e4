#include <fmt/format.h>
#include <CLI/CLI.hpp>
#include <map>
#include <span>

#include "cli/client/client_options.h"
#include "cli/commands.h"
#include "common/json.h"

namespace driftless {
namespace {

namespace json = boost::json;

std::string format_text(const json::value& value) {
  return make_printable(value.as_string());
}

// Counts are null for an API key with a filter.
std::string format_count(const json::value& count) {
  return count.is_null() ? "hidden" : json::serialize(count);
}

std::string format_time_left(const json::value& remaining_seconds) {
  const int64_t seconds = remaining_seconds.is_null() ? 0 : remaining_seconds.as_int64();
  return seconds == 0 ? "" : fmt::format(", {}:{:02} left", seconds / 60, seconds % 60);
}

std::string format_repair(const json::value& repair) {
  if (repair.at("is_waiting_for_grant").as_bool()) {
    return " (queued)";
  }
  if (repair.at("total_count").is_null() || repair.at("total_count") == 0) {
    return "";
  }
  return fmt::format(" ({}% of {}{})", static_cast<int>(100 * repair.at("progress").to_number<double>()),
                     repair.at("total_count").as_int64(), format_time_left(repair.at("remaining_seconds")));
}

std::string format_replica(const json::object& replica) {
  return fmt::format("{}{} {}{}", format_text(replica.at("node")), replica.at("primary").as_bool() ? "*" : "",
                     format_text(replica.at("state")),
                     replica.contains("repair") ? format_repair(replica.at("repair")) : "");
}

void print_upgrade(const json::object& upgrade) {
  fmt::print("upgrade       {}: {} of {} replicas ready{}\n", format_text(upgrade.at("stage")),
             format_count(upgrade.at("ready_replica_count")), format_count(upgrade.at("replica_count")),
             format_time_left(upgrade.at("remaining_seconds")));
  if (!upgrade.at("waiting_for").as_string().empty()) {
    fmt::print("              {}\n", format_text(upgrade.at("waiting_for")));
  }
}

void print_migration(const json::object& migration) {
  const json::value& progress = migration.at("progress");  // Null for a caller whom a wall excludes.
  fmt::print(
      "migration     {}{}; writes are paused\n", format_text(migration.at("stage")),
      progress.is_null() ? "" : fmt::format(" ({}%)", static_cast<int>(100 * progress.to_number<double>())));
  if (migration.contains("blocked_reason")) {
    fmt::print("              cannot continue: {}\n", format_text(migration.at("blocked_reason")));
  } else if (!migration.at("waiting_for").as_string().empty()) {
    fmt::print("              waits for {}\n", format_text(migration.at("waiting_for")));
  }
}

// Names only the members that need attention.
void print_members(std::string_view role, const json::array& members) {
  std::string notes;
  for (const json::value& member : members) {
    if (!member.at("alive").as_bool()) {
      notes += fmt::format("; {} is dead", format_text(member.at("name")));
    }
    if (member.as_object().contains("lost") && member.at("lost").as_bool()) {
      notes += fmt::format("; the disk of {} is declared lost", format_text(member.at("name")));
    }
    if (member.as_object().contains("draining") && member.at("draining").as_bool()) {
      notes += fmt::format("; {} is draining, {} replicas left", format_text(member.at("name")),
                           format_count(member.at("replica_count")));
    }
  }
  fmt::print("{:<14}{}{}\n", role, members.size(), notes);
}

// Names up to three of the members, which the JSON lists in full.
std::string format_names(std::span<const std::string> names) {
  constexpr size_t kMaxNameCount = 3;
  return fmt::format(
      "{}{}", fmt::join(names.first(std::min(names.size(), kMaxNameCount)), ", "),
      names.size() > kMaxNameCount ? fmt::format(" and {} more", names.size() - kMaxNameCount) : "");
}

void print_releases(const json::object& state) {
  std::map<std::string, std::vector<std::string>> names_by_release;
  for (const char* role : {"controllers", "gateways", "nodes"}) {
    for (const json::value& member : state.at(role).as_array()) {
      const json::value& release = member.at("release");
      names_by_release[release.is_null() ? "unknown" : format_text(release.at("name"))].push_back(
          format_text(member.at("name")));
    }
  }
  std::vector<std::string> releases;
  releases.reserve(names_by_release.size());
  for (const auto& [release, names] : names_by_release) {
    releases.push_back(names_by_release.size() == 1 ? release
                                                    : fmt::format("{} on {}", release, format_names(names)));
  }
  fmt::print("release       {}{}; cluster version {}\n", releases.size() > 1 ? "mixed: " : "",
             fmt::join(releases, "; "), state.at("cluster_version").as_int64());
  const json::value* upgrade = state.if_contains("release_upgrade");
  if (upgrade == nullptr || upgrade->is_null()) {
    return;
  }
  std::vector<std::string> outdated_names;
  std::ranges::transform(upgrade->at("outdated_members").as_array(), std::back_inserter(outdated_names),
                         format_text);
  fmt::print("              cluster version {} {}\n", upgrade->at("target_cluster_version").as_int64(),
             outdated_names.empty()
                 ? "is pending: run `driftless cluster finalize-upgrade`, which prevents a rollback"
                 : "needs the newer release on " + format_names(outdated_names));
}

void print_zones(const json::array& zones) {
  std::vector<std::string> names;
  std::string warnings;
  for (const json::value& zone : zones) {
    names.push_back(
        fmt::format("{} ({} nodes)", format_text(zone.at("name")), zone.at("node_count").as_int64()));
    for (const json::value& problem : zone.at("problems").as_array()) {
      warnings += fmt::format("              would not survive the loss of {}: {}\n",
                              format_text(zone.at("name")), format_text(problem));
    }
  }
  fmt::print("zones         {}\n{}", fmt::join(names, ", "),
             warnings.empty() ? "              would survive the loss of any one zone\n" : warnings);
}

void print_shards(const json::array& shards) {
  for (const json::value& shard : shards) {
    std::string line = fmt::format("{:>5}", shard.at("shard").as_int64());
    for (const json::value& replica : shard.at("replicas").as_array()) {
      line += fmt::format("  {:<22}", format_replica(replica.as_object()));
    }
    fmt::print("{}\n", line.erase(line.find_last_not_of(' ') + 1));
    if (const json::value* reason = shard.as_object().if_contains("blocked_reason")) {
      fmt::print("       cannot commit writes: {}\n", format_text(*reason));
    } else if (const json::value* failure = shard.as_object().if_contains("write_failure")) {
      fmt::print("       this gateway's last request failed: {}\n", format_text(*failure));
    }
    if (const json::value* command = shard.as_object().if_contains("unblock_command")) {
      fmt::print("       to give up the disks that it waits for: {}\n", format_text(*command));
    }
    if (const json::value* nodes = shard.as_object().if_contains("nodes_with_unrepaired_texts")) {
      std::vector<std::string> names;
      std::ranges::transform(nodes->as_array(), std::back_inserter(names), format_text);
      fmt::print(
          "       damaged texts on {} have no intact copy: start the other replicas, or rewrite or delete "
          "their passages\n",
          format_names(names));
    }
  }
}

void print_state(const json::object& state) {
  fmt::print("space         {}\n", format_text(state.at("space")));
  if (!state.at("target_space").is_null()) {
    fmt::print("target space  {}\n", format_text(state.at("target_space")));
  }
  if (state.contains("upgrade") && !state.at("upgrade").is_null()) {
    print_upgrade(state.at("upgrade").as_object());
  }
  if (const json::value* last = state.if_contains("last_upgrade"); last != nullptr && !last->is_null()) {
    fmt::print("last upgrade  to {}: {}\n", format_text(last->at("space")), format_text(last->at("outcome")));
  }
  if (const json::value* split = state.if_contains("split"); split != nullptr && !split->is_null()) {
    fmt::print("split         {} of {} shards: {}\n", format_count(split->at("shard_count")),
               format_count(split->at("target_shard_count")), format_text(split->at("waiting_for")));
  }
  if (state.contains("migration")) {
    print_migration(state.at("migration").as_object());
  }
  fmt::print("passages      {}\ndrift alarms  {}\n", format_count(state.at("passage_count")),
             format_count(state.at("drift_alarm_count")));
  for (const char* role : {"nodes", "gateways", "controllers"}) {
    print_members(role, state.at(role).as_array());
  }
  if (const json::value* members = state.if_contains("etcd_members")) {
    print_members("etcd members", members->as_array());
  }
  if (const json::value* alarms = state.if_contains("etcd_alarms")) {
    for (const json::value& alarm : alarms->as_array()) {
      fmt::print(
          "etcd alarm    {}: etcd refuses writes, so no key is revoked and no failed primary is replaced\n",
          format_text(alarm));
    }
  }
  if (state.contains("cluster_version")) {
    print_releases(state);
  }
  if (const json::value* zones = state.if_contains("zones"); zones != nullptr && !zones->as_array().empty()) {
    print_zones(zones->as_array());
  }
  if (const json::value* shortages = state.if_contains("shortages")) {
    for (const json::value& shortage : shortages->as_array()) {
      fmt::print("shortage      {}\n", format_text(shortage));
    }
  }
  if (state.at("active_controller").is_null()) {
    fmt::print("              no controller answers, so this is the gateway's last known state\n");
  }
  fmt::print("\nshard  replicas (* is the primary)\n");
  print_shards(state.at("shards").as_array());
  if (const json::value* shards = state.if_contains("auxiliary_shards");
      shards != nullptr && !shards->as_array().empty()) {
    fmt::print("\nauxiliary shards, which no search reads\n");
    print_shards(shards->as_array());
  }
}

}  // namespace

void add_status_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("status", "Print the state of every replica");
  const CLI::Option* json_flag = command->add_flag("--json")->description("Print the response as JSON");
  set_client_callback(*command, [json_flag](GatewayClient& client) {
    const HttpRequest request{.target = "/v1/cluster"};
    if (json_flag->as<bool>()) {
      return client.send(request).map(
          [](const HttpResponse& response) { fmt::print("{}\n", response.body); });
    }
    return client.request_json(request).map(print_state);
  });
}

}  // namespace driftless
