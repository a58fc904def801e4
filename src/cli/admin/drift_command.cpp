#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <set>

#include "cli/client/client_options.h"
#include "cli/commands.h"
#include "common/json.h"
#include "common/text.h"

namespace driftless {
namespace {

namespace json = boost::json;

// How far back the search for shards with the same fingerprint goes.
constexpr size_t kMaxIncidentCount = 5000;

struct ExplainOptions {
  uint32_t shard = 0;
  size_t incident_count = 3;
  bool prints_json = false;
};

// Returns a string or a number as text for a terminal, and null as "unknown".
std::string format_field(const json::value& object, std::string_view name) {
  const json::value& value = object.at(name);
  if (value.is_string()) {
    return make_printable(value.get_string());
  }
  return value.is_null() ? "unknown" : json::serialize(value);
}

// Adds the shards and processes whose embedders were measured to be in the same space as the incident's.
void add_fingerprint_group(const json::array& history, json::object& incident) {
  std::set<int64_t> shards;
  std::set<std::string> processes;
  const json::value& space = incident.at("measured_space");
  for (const json::value& other : history) {
    if (space.is_null() || space == incident.at("space") || other.at("measured_space") != space) {
      continue;
    }
    if (other.at("shard").is_null()) {
      processes.insert(format_field(other, "process"));
    } else {
      shards.insert(other.at("shard").as_int64());
    }
  }
  incident["same_fingerprint"] = {{"shards", json::value_from(shards)},
                                  {"processes", json::value_from(processes)}};
}

Result<json::object> build_report(GatewayClient& client, const ExplainOptions& options) {
  const Result<json::object> state = client.request_json({.target = "/v1/cluster"});
  DRIFTLESS_RETURN_IF_ERROR(state);
  const json::array& shards = state->at("shards").as_array();
  const auto first_shard = shards.front().at("shard").to_number<size_t>();
  if (options.shard < first_shard || options.shard >= first_shard + shards.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--shard is {}, but the cluster has {} shards, numbered from {}", options.shard,
                      shards.size(), first_shard);
  }
  const Result<json::object> history =
      client.request_json({.target = fmt::format("/v1/incidents?limit={}", kMaxIncidentCount)});
  DRIFTLESS_RETURN_IF_ERROR(history);
  const json::array& all_incidents = history->at("incidents").as_array();
  json::array incidents;
  for (const json::value& incident : all_incidents) {
    if (incident.at("shard") == options.shard && incidents.size() < options.incident_count) {
      add_fingerprint_group(all_incidents, incidents.emplace_back(incident).as_object());
    }
  }
  return json::object{{"shard", options.shard},
                      {"space", state->at("space")},
                      {"replicas", shards[options.shard - first_shard].at("replicas")},
                      {"incidents", std::move(incidents)}};
}

void print_row(std::string_view label, std::string_view text) {
  fmt::print("  {:<13}{}\n", label, text);
}

void print_explanation(const json::value& explanation) {
  const auto get_number = [&](std::string_view name) { return explanation.at(name).to_number<double>(); };
  print_row("cause",
            fmt::format("{}. {}", format_field(explanation, "cause"), format_field(explanation, "summary")));
  print_row("anchors", fmt::format("{} of {} differ", format_field(explanation, "differing_anchor_count"),
                                   format_field(explanation, "anchor_count")));
  print_row("error",
            fmt::format("{:.2g} as measured, {:.2g} after scaling by {:.6g}, {:.2g} after a rotation too",
                        get_number("unaligned_error"), get_number("scaled_error"), get_number("scale"),
                        get_number("rotated_error")));
  for (const json::value& example : explanation.at("examples").as_array()) {
    print_row("example", fmt::format("anchor {}, distance {}: {}", format_field(example, "anchor"),
                                     format_field(example, "distance"), format_field(example, "text")));
  }
}

void print_incident(const json::value& incident) {
  const int64_t detected_ms = incident.at("detected_unix_ms").as_int64();
  const int64_t* repaired_ms = incident.at("repaired_unix_ms").if_int64();
  fmt::print("\n{:%F %T} UTC on {}, {}\n", fmt::gmtime(detected_ms / 1000), format_field(incident, "process"),
             repaired_ms != nullptr ? fmt::format("repaired in {} ms", *repaired_ms - detected_ms)
                                    : "not yet repaired");
  print_row("found by",
            fmt::format("{}: {}", format_field(incident, "detector"), format_field(incident, "detail")));
  if (!incident.at("explanation").is_null()) {
    print_explanation(incident.at("explanation"));
    const json::value& group = incident.at("same_fingerprint");
    print_row("fingerprint", fmt::format("{}, seen on shards {} and on processes {}",
                                         format_field(incident, "measured_space"),
                                         json::value_to<std::vector<int64_t>>(group.at("shards")),
                                         json::value_to<std::vector<std::string>>(group.at("processes"))));
  } else {
    print_row("cause", repaired_ms != nullptr
                           ? "The embedder passed all anchors, so only stored data was damaged."
                           : "Not determined yet.");
  }
  if (repaired_ms == nullptr) {  // The process reports the counts when its repair ends.
    return;
  }
  print_row("vectors", fmt::format("{} damaged, {} re-embedded, {} copied",
                                   format_field(incident, "damaged_vector_count"),
                                   format_field(incident, "reembedded_vector_count"),
                                   format_field(incident, "copied_vector_count")));
}

void print_report(const json::value& report) {
  fmt::print("Shard {}, reference space {}\n", format_field(report, "shard"), format_field(report, "space"));
  for (const json::value& replica : report.at("replicas").as_array()) {
    fmt::print("  {} is {} in space {}\n", format_field(replica, "node"), format_field(replica, "state"),
               format_field(replica, "space"));
  }
  const json::array& incidents = report.at("incidents").as_array();
  std::ranges::for_each(incidents, print_incident);
  if (incidents.empty()) {
    fmt::print("\nNo drift of this shard is on record.\n");
  }
}

}  // namespace

void add_drift_command(CLI::App& app) {
  CLI::App* drift = app.add_subcommand("drift", "Inspect drift incidents")->require_subcommand(1);
  CLI::App* explain =
      drift->add_subcommand("explain", "Print the cause and extent of a shard's latest drifts");
  const auto options = std::make_shared<ExplainOptions>();
  explain->add_option("--shard", options->shard, "Shard number")->required();
  explain->add_option("--count", options->incident_count, "Number of incidents; each concerns one replica")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  explain->add_flag("--json", options->prints_json, "Print the report as JSON");
  set_client_callback(*explain, [options](GatewayClient& client) {
    return build_report(client, *options).map([&](const json::object& report) {
      if (options->prints_json) {
        fmt::print("{}\n", json::serialize(report));
      } else {
        print_report(report);
      }
    });
  });
}

}  // namespace driftless
