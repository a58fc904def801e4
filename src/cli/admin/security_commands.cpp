#include "cli/admin/security_commands.h"

#include <CLI/CLI.hpp>

#include "cli/client/client_options.h"
#include "cli/client/filter_expression.h"
#include "cli/commands.h"
#include "cli/servers/directory_lock.h"
#include "cli/standard_streams.h"
#include "common/json.h"
#include "query/filter.h"
#include "rpc/transport_security.h"
#include "security/certificates.h"

namespace driftless {
namespace {

namespace json = boost::json;

struct KeyOptions {
  std::string name;
  std::string role;
  std::vector<std::string> allow_expressions;
  std::vector<std::string> deny_expressions;
  std::vector<std::string> groups;
  std::string priority = "interactive";
  std::optional<double> max_rate;
};

// Catches a misspelled field or value. It is no error, since a wall may precede the passages that it hides.
void warn_of_unmatched_denials(GatewayClient& client, const json::object& deny) {
  constexpr std::chrono::seconds kCountTimeout{2};
  const auto count_passages = [&](json::object filter) {
    return client.request_json(
        {"POST", "/v1/count", format_json(json::object{{"filter", std::move(filter)}})}, kCountTimeout);
  };
  for (const auto& [field, values] : deny) {
    for (const json::value& value : values.as_array()) {
      const Result<json::object> total_count = count_passages({});
      if (!total_count) {
        return;
      }
      if (count_passages({{field, json::object{{kDenyOperator, value}}}}).value_or(json::object()) ==
          *total_count) {
        print_diagnostic("warning: --deny {}={} matches no stored passage\n", make_printable(field),
                         format_json(value));
      }
    }
  }
}

Status create_key(GatewayClient& client, const KeyOptions& options) {
  const auto allow = parse_filter_expressions("--allow", options.allow_expressions);
  DRIFTLESS_RETURN_IF_ERROR(allow);
  const auto deny = parse_field_values("--deny", options.deny_expressions);
  DRIFTLESS_RETURN_IF_ERROR(deny);
  const auto groups = parse_principal_names("--group", options.groups, /*has_prefixes=*/false);
  DRIFTLESS_RETURN_IF_ERROR(groups);
  warn_of_unmatched_denials(client, *deny);
  const json::object definition{
      {"name", options.name},
      {"role", options.role},
      {"allow", *allow},
      {"deny", *deny},
      {"groups", *groups},
      {"priority", options.priority},
      {"max_rate", options.max_rate ? json::value(*options.max_rate) : json::value()}};
  const Result<HttpResponse> response =
      client.send_unchecked({"POST", "/v1/keys", json::serialize(definition)});
  DRIFTLESS_RETURN_IF_ERROR(response);
  const json::value body = parse_json(response->body).value_or(nullptr);
  if (!body.is_object() || !body.get_object().contains("secret")) {
    return tl::unexpected(parse_error_response(*response));
  }
  fmt::print("{}\n", body.at("secret").as_string().c_str());
  if (const Status status = flush_standard_output(); !status) {
    return make_error(status.error().code, "{}; the secret of the key {} is lost, so revoke it",
                      status.error().message, options.name);
  }
  if (response->status >= 400) {
    return make_error(ErrorCode::kUnavailable, "{}; keep the printed secret",
                      parse_error_response(*response).message);
  }
  warn_of_unconfirmed_gateways(body.get_object());
  return {};
}

void print_keys(const json::object& response) {
  for (const json::value& key : response.at("keys").as_array()) {
    std::string line =
        fmt::format("{:<24} {}", key.at("name").as_string().c_str(),
                    key.at("revoked").as_bool() ? "revoked" : key.at("role").as_string().c_str());
    for (const char* field : {"allow", "deny", "groups", "priority", "max_rate"}) {
      const json::value* value = key.as_object().if_contains(field);
      line += value == nullptr || value->is_null() ? "" : fmt::format("  {} {}", field, format_json(*value));
    }
    if (const json::value* reason = key.as_object().if_contains("disabled_reason")) {
      line += fmt::format("  disabled, because {}", reason->as_string().c_str());
    }
    line += key.as_object().contains("converting") ? "  converting" : "";
    fmt::print("{}\n", make_printable(line));
  }
}

void report_revocation(const json::object& response) {
  warn_of_unconfirmed_gateways(response);
  // A gateway of 0.3.0, in a rolling upgrade, reports no changes.
  if (!response.contains("stopped_changes")) {
    return;
  }
  for (const json::value& change : response.at("stopped_changes").as_array()) {
    fmt::print("stopped the request {} to {}, which the audit log describes\n",
               change.at("request").as_string().c_str(), change.at("path").as_string().c_str());
  }
  for (const json::value& shard : response.at("unconfirmed_shards").as_array()) {
    print_diagnostic("warning: shard {} has not confirmed the change\n", format_json(shard));
  }
}

void add_key_commands(CLI::App& app) {
  const auto options = std::make_shared<KeyOptions>();
  CLI::App& group = *app.add_subcommand("key", "Manage API keys")->require_subcommand(1);

  CLI::App& create = *group.add_subcommand("create", "Create a key, and print its secret");
  create.add_option("name", options->name, "Name, which the audit log records")->required();
  create.add_option("--role", options->role, "read, write or admin")->required();
  create
      .add_option("--allow", options->allow_expressions,
                  "Filter that every visible passage matches, as in `search`")
      ->allow_extra_args(false);
  create.add_option("--deny", options->deny_expressions, "FIELD=VALUE that hides a passage; repeatable")
      ->allow_extra_args(false);
  create.add_option("--group", options->groups, "Group by which walls may name the key; repeatable")
      ->allow_extra_args(false);
  create.add_option("--priority", options->priority, "Of all its searches: interactive or batch")
      ->capture_default_str();
  create.add_option("--max-rate", options->max_rate, "Requests per second on each gateway");
  set_client_callback(create, [options](GatewayClient& client) { return create_key(client, *options); });

  set_client_callback(
      *group.add_subcommand("list", "Print the keys, without secrets"),
      [](GatewayClient& client) { return client.request_json({.target = "/v1/keys"}).map(print_keys); });

  CLI::App& revoke = *group.add_subcommand("revoke", "Revoke a key");
  revoke.add_option("name", options->name, "Name of the key")->required();
  set_client_callback(revoke, [options](GatewayClient& client) {
    return client.request_json({"DELETE", "/v1/keys/" + encode_percent(options->name)})
        .map(report_revocation);
  });
}

// Concurrent commands would each create an authority, or overwrite each other's revocation list.
Result<DirectoryLock> lock_authority(const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);  // With the usual permissions: others may read ca.crt.
  return DirectoryLock::acquire(directory, std::chrono::minutes(1));
}

void add_revoke_certificate_command(CLI::App& group) {
  const auto authority_directory = std::make_shared<std::filesystem::path>();
  const auto certificate_paths = std::make_shared<std::vector<std::filesystem::path>>();
  CLI::App& revoke = *group.add_subcommand("revoke", "Add certificates to the authority's revocation list");
  revoke.add_option("--authority", *authority_directory, "Directory of the authority")
      ->required()
      ->check(CLI::ExistingDirectory);
  revoke.add_option("files", *certificate_paths, "Certificates, such as those in the authority's issued/")
      ->required();
  revoke.callback([authority_directory, certificate_paths] {
    exit_on_error(lock_authority(*authority_directory).and_then([&](const DirectoryLock& /*lock*/) {
      return revoke_certificates(*authority_directory, *certificate_paths);
    }));
    fmt::print("Copy {} into the TLS directory of every machine. Until then, that machine accepts them.\n",
               (*authority_directory / kRevocationListFile).string());
  });
}

void add_certificate_commands(CLI::App& app) {
  const auto request = std::make_shared<CertificateRequest>();
  CLI::App& group = *app.add_subcommand("certificates", "Manage TLS certificates")->require_subcommand(1);
  CLI::App& create = *group.add_subcommand("create", "Create the TLS directory of one machine");
  create
      .add_option("--authority", request->authority_directory,
                  "Directory of the authority, which the first call creates")
      ->required();
  create.add_option("--output", request->output_directory, "The machine's --tls-directory")->required();
  create.add_option("--host", request->hosts, "DNS names and IP addresses of the machine")->delimiter(',');
  create.add_option("--days", request->validity_days, "Validity")
      ->check(CLI::Range(1, 3650))
      ->capture_default_str();
  create.add_flag("--metrics-only", request->is_metrics_only,
                  "Create metrics.crt and metrics.key, with which Prometheus can read nothing but metrics");
  create.callback([request] {
    exit_on_error(check_same_authority(*request));  // The lock would create a mistyped directory.
    exit_on_error(lock_authority(request->authority_directory).and_then([&](const DirectoryLock& /*lock*/) {
      return issue_certificate(*request);
    }));
  });
  add_revoke_certificate_command(group);
}

}  // namespace

void warn_of_unconfirmed_gateways(const json::object& response) {
  for (const json::value& name : response.at("unconfirmed_gateways").as_array()) {
    print_diagnostic("warning: {} has not confirmed the change\n", name.as_string().c_str());
  }
}

void add_security_commands(CLI::App& app) {
  add_wall_commands(app);
  add_key_commands(app);
  add_certificate_commands(app);
}

}  // namespace driftless
