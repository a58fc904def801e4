#include "cli/backup/key_backup.h"

#include <deque>
#include <set>

#include "access/named_wall.h"
#include "cli/standard_streams.h"
#include "common/hash.h"
#include "common/json.h"
#include "security/api_key.h"
#include "security/key_export.h"
#include "security/key_table.h"

namespace driftless {
namespace {

bool is_active_admin(const proto::ApiKey& key) {
  return key.role() == proto::KEY_ROLE_ADMIN && !key.is_revoked() && !is_temporary_key(key);
}

// Imports as many of the first keys as one request may hold, and removes them if that succeeds.
Status import_batch(GatewayClient& client, std::deque<proto::ApiKey>& keys) {
  std::string body;
  auto key = keys.begin();
  for (; key != keys.end() && std::cmp_less(key - keys.begin(), kMaxImportedKeyCount); ++key) {
    const std::string line = format_key_line(*key);
    if (!body.empty() && body.size() + line.size() > kMaxKeyImportBytes) {
      break;
    }
    body += line;
  }
  DRIFTLESS_RETURN_IF_ERROR(client.send_with_retries({"POST", "/v1/import/keys", body}));
  keys.erase(keys.begin(), key);
  return {};
}

proto::ApiKey make_temporary_key(const std::string& secret) {
  proto::ApiKey key;
  key.set_name(generate_temporary_key_name());
  key.set_role(proto::KEY_ROLE_ADMIN);
  key.set_secret_sha256(compute_sha256(secret));
  return key;
}

Result<ParsedKeys> fetch_installed_keys(GatewayClient& client) {
  return client.send_with_retries({.target = "/v1/export/keys"}).map([](const HttpResponse& response) {
    return parse_key_lines(response.body);
  });
}

// The result has no walls.
KeyTable make_key_table(const proto::KeyList& list) {
  proto::KeyTableUpdate update;
  *update.mutable_keys() = list.keys();
  KeyTable table;
  table.merge_update(update);
  return table;
}

Status revoke_key(GatewayClient& client, const std::string& name) {
  DRIFTLESS_RETURN_IF_ERROR(client.send_with_retries({"DELETE", "/v1/keys/" + name}));
  return {};
}

Status report_name_conflicts(GatewayClient& client, const proto::KeyList& list) {
  const auto installed = fetch_installed_keys(client);
  DRIFTLESS_RETURN_IF_ERROR(installed);
  std::set<std::string> secret_hashes;
  for (const proto::ApiKey& key : installed->list.keys()) {
    secret_hashes.insert(key.secret_sha256());
  }
  size_t restored_count = 0;
  for (const proto::ApiKey& key : list.keys()) {
    if (secret_hashes.contains(key.secret_sha256())) {
      ++restored_count;
    } else {
      print_diagnostic("API key {} is not restored: the cluster has another key of that name\n", key.name());
    }
  }
  fmt::print("{} API keys restored\n", restored_count);
  return {};
}

}  // namespace

Result<KeyInstaller> KeyInstaller::connect(const ClientOptions& options) {
  KeyInstaller installer;
  installer.options_ = options;
  // A new cluster refuses every key, also one that the backup is about to install.
  DRIFTLESS_RETURN_IF_ERROR(installer.use_secret(""));
  // A wrong URL fails here at once.
  DRIFTLESS_RETURN_IF_ERROR(installer.client_->send({.target = "/healthz"}));
  // A cluster with sign-in and no key serves its state and its keys to anyone, but not its schema.
  const Result<HttpResponse> probe = installer.client_->send_with_retries({.target = "/v1/schema"});
  if (!probe && probe.error().code != ErrorCode::kUnauthenticated &&
      probe.error().code != ErrorCode::kForbidden) {
    return tl::unexpected(probe.error());
  }
  const bool has_access_without_key = probe.has_value();
  const bool presents_certificate = !options.tls_directory.empty() && options.url.starts_with("https:");
  installer.is_cluster_open_ = has_access_without_key && !presents_certificate;
  installer.needs_api_key_ = !has_access_without_key;
  if (!has_access_without_key) {
    DRIFTLESS_RETURN_IF_ERROR(installer.use_secret(options.api_key));
  }
  return installer;
}

Status KeyInstaller::use_secret(const std::string& secret) {
  ClientOptions options = options_;
  options.api_key = secret;
  return GatewayClient::create(options).map([this](auto client) { client_ = std::move(client); });
}

Result<bool> KeyInstaller::has_keys() {
  return fetch_installed_keys(*client_).map(
      [](const ParsedKeys& installed) { return !installed.list.keys().empty(); });
}

Status KeyInstaller::check_keys_installable(const proto::KeyList& list) {
  if (list.keys().empty()) {
    return {};
  }
  const Result<ParsedKeys> installed = fetch_installed_keys(*client_);
  DRIFTLESS_RETURN_IF_ERROR(installed);
  const KeyTable table = make_key_table(installed->list);
  proto::KeyTableRequest request;
  *request.mutable_imported_keys() = list;
  const auto changed_keys = table.plan_change(request);
  if (!changed_keys) {
    return make_error(changed_keys.error().code, "the API keys of the backup cannot be restored: {}",
                      changed_keys.error().message);
  }
  const auto own_grant = table.find_grant(options_.api_key);
  if (own_grant && std::ranges::count(*changed_keys, own_grant->name, &proto::ApiKey::name) != 0) {
    return make_error(ErrorCode::kConflict,
                      "the backup revokes the API key {}, which this command uses: pass another admin key",
                      own_grant->name);
  }
  return {};
}

Status KeyInstaller::install_keys(const proto::KeyList& list) {
  if (list.keys().empty()) {
    return {};
  }
  // The first request needs an admin key, and the key with which the others are sent.
  std::deque<proto::ApiKey> keys(list.keys().begin(), list.keys().end());
  std::string secret = options_.api_key;
  const auto is_own_key = [secret_hash = compute_sha256(secret)](const proto::ApiKey& key) {
    return is_active_admin(key) && key.secret_sha256() == secret_hash;
  };
  std::ranges::stable_partition(keys, is_active_admin);
  std::ranges::stable_partition(keys, is_own_key);
  if (is_cluster_open_) {
    proto::ApiKey temporary_key;
    if (!is_own_key(keys.front())) {
      secret = generate_key_secret();
      temporary_key = make_temporary_key(secret);
      keys.push_front(temporary_key);
    }
    // If an attempt with an unknown outcome has stored the keys, its repetition is refused. The loop below
    // then sends them again with the secret.
    Status status = import_batch(*client_, keys);
    if (!status && status.error().code != ErrorCode::kUnauthenticated) {
      return status;
    }
    is_cluster_open_ = false;
    temporary_key_name_ = temporary_key.name();
    DRIFTLESS_RETURN_IF_ERROR(use_secret(secret));
  }
  while (!keys.empty()) {
    DRIFTLESS_RETURN_IF_ERROR(import_batch(*client_, keys));
  }
  return report_name_conflicts(*client_, list);
}

Status KeyInstaller::replace_excluded_key(const proto::KeyList& list) {
  if (!needs_api_key_ || list.walls().empty()) {
    return {};
  }
  const Result<ParsedKeys> installed = fetch_installed_keys(*client_);
  DRIFTLESS_RETURN_IF_ERROR(installed);
  const KeyTable table = make_key_table(installed->list);
  const auto own_grant = table.find_grant(options_.api_key);
  const auto is_excluding = [&](const proto::WallRecord& wall) {
    return NamedWall(wall).excludes_viewer(*own_grant->viewer) &&
           std::ranges::any_of(list.walls(), std::bind_front(have_same_definition, std::cref(wall)));
  };
  if (!own_grant || !own_grant->viewer || std::ranges::none_of(installed->list.walls(), is_excluding)) {
    return {};
  }
  const std::string secret = generate_key_secret();
  std::deque keys{make_temporary_key(secret)};
  std::string name = keys.front().name();
  DRIFTLESS_RETURN_IF_ERROR(import_batch(*client_, keys));
  temporary_key_name_ = std::move(name);
  return use_secret(secret);
}

Status KeyInstaller::install_walls(const proto::KeyList& list) {
  for (auto wall = list.walls().begin(); wall != list.walls().end();) {
    std::string body = format_wall_line(*wall++);
    for (size_t count = 1; wall != list.walls().end() && count < kMaxChangedWallCount; ++wall, ++count) {
      const std::string line = format_wall_line(*wall);
      if (body.size() + line.size() > kMaxKeyImportBytes) {
        break;
      }
      body += line;
    }
    DRIFTLESS_RETURN_IF_ERROR(client_->send_with_retries({"POST", "/v1/import/keys", body}));
  }
  if (!list.walls().empty()) {
    fmt::print("{} walls restored\n", list.walls_size());
  }
  return {};
}

Status KeyInstaller::wait_for_wall_conversion() {
  using namespace std::chrono_literals;
  for (const TimePoint deadline = Clock::now() + 30min; Clock::now() < deadline;
       std::this_thread::sleep_for(200ms)) {
    const Result<ParsedKeys> installed = fetch_installed_keys(*client_);
    DRIFTLESS_RETURN_IF_ERROR(installed);
    if (std::ranges::any_of(installed->list.keys(), needs_wall_conversion)) {
      continue;
    }
    for (const proto::ApiKey& key : installed->list.keys()) {
      if (!key.disabled_reason().empty() && !key.is_revoked()) {
        print_diagnostic("API key {} is disabled: {}\n", key.name(), make_printable(key.disabled_reason()));
      }
    }
    return {};
  }
  return make_error(
      ErrorCode::kUnavailable,
      "the passages are restored, but the walls of the API keys are not converted after 30 minutes: "
      "the gateways' logs say why");
}

Status KeyInstaller::revoke_temporary_keys() {
  const Result<ParsedKeys> installed = fetch_installed_keys(*client_);
  DRIFTLESS_RETURN_IF_ERROR(installed);
  for (const proto::ApiKey& key : installed->list.keys()) {
    if (is_temporary_key(key) && !key.is_revoked() && key.name() != temporary_key_name_) {
      DRIFTLESS_RETURN_IF_ERROR(revoke_key(*client_, key.name()));
    }
  }
  const Status status = temporary_key_name_.empty() ? Status() : revoke_key(*client_, temporary_key_name_);
  // The key revokes itself, so the repetition of an attempt that has succeeded is refused.
  return !status && status.error().code == ErrorCode::kUnauthenticated ? Status() : status;
}

}  // namespace driftless
