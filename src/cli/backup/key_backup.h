// Installs the API keys of a backup in a cluster.
#pragma once

#include "cli/client/client_options.h"
#include "proto/access.pb.h"

namespace driftless {

// A client that stays an administrator while it turns on the access control of the cluster.
class KeyInstaller {
 public:
  [[nodiscard]] static Result<KeyInstaller> connect(const ClientOptions& options);

  // install_keys invalidates the reference.
  GatewayClient& get_client() { return *client_; }
  bool is_cluster_open() const { return is_cluster_open_; }
  // Whether the cluster has required options.api_key from the start.
  bool needs_api_key() const { return needs_api_key_; }

  [[nodiscard]] Result<bool> has_keys();
  // Fails if the cluster would refuse list in every attempt, such as for a secret under two names.
  // It also fails if a key has been installed with other value rules.
  [[nodiscard]] Status check_keys_installable(const proto::KeyList& list);
  // After success, no gateway serves without these keys. In an open cluster it adds a temporary admin key,
  // unless options.api_key is one of the admin keys.
  [[nodiscard]] Status install_keys(const proto::KeyList& list);
  // Replaces options.api_key by a temporary admin key if an interrupted restore has installed one of the
  // walls of list, and that excludes the key. It invalidates the reference of get_client.
  [[nodiscard]] Status replace_excluded_key(const proto::KeyList& list);
  // The client may be excluded from passages afterwards.
  [[nodiscard]] Status install_walls(const proto::KeyList& list);
  // Waits until the cluster has converted the walls of a legacy backup, and names the disabled keys.
  [[nodiscard]] Status wait_for_wall_conversion();
  // Also revokes those of interrupted restores. The client may have lost its access afterwards.
  [[nodiscard]] Status revoke_temporary_keys();

 private:
  Status use_secret(const std::string& secret);

  ClientOptions options_;
  std::unique_ptr<GatewayClient> client_;
  bool is_cluster_open_ = false;  // Whether it serves requests without credentials.
  bool needs_api_key_ = false;
  std::string temporary_key_name_;
};

}  // namespace driftless
