// Saves a cluster's API keys, and installs them in another.
#pragma once

#include "cli/client/client_options.h"
#include "proto/access.pb.h"

namespace driftless {

// Returns the lines of GET /v1/export/keys.
[[nodiscard]] Result<std::string> export_keys(GatewayClient& client);

// A client that stays an administrator while it turns on the access control of the cluster.
class KeyInstaller {
 public:
  [[nodiscard]] static Result<KeyInstaller> connect(const ClientOptions& options);

  // install_keys invalidates the reference.
  GatewayClient& get_client() { return *client_; }
  bool is_cluster_open() const { return is_cluster_open_; }

  // After success, no gateway serves without these keys. In an open cluster it adds a temporary admin key,
  // unless options.api_key is one of the admin keys.
  [[nodiscard]] Status install_keys(const proto::KeyList& list);
  [[nodiscard]] Status revoke_temporary_key();

 private:
  Status use_secret(const std::string& secret);

  ClientOptions options_;
  std::unique_ptr<GatewayClient> client_;
  bool is_cluster_open_ = false;  // Whether it serves requests without credentials.
  std::string temporary_key_name_;
};

}  // namespace driftless
