// API keys in the form that POST /v1/keys takes and GET /v1/keys returns.
#pragma once

#include <boost/json/fwd.hpp>
#include <string>
#include <string_view>

#include "common/passages/value_rules.h"
#include "common/result.h"
#include "proto/access.pb.h"

namespace driftless {

inline constexpr uint32_t kApiKeyFormatVersion = 2;

// Returns a new secret with 256 random bits. A hash without salt or stretching protects such a secret.
std::string generate_key_secret();

// Parses {"name", "role", "allow", "deny"}. The result has no secret and no revision.
[[nodiscard]] Result<proto::ApiKey> parse_key_definition(std::string_view body);
// The same without the limits on size, values and conditions, for a key that some release has accepted.
[[nodiscard]] Result<proto::ApiKey> parse_exported_key(const boost::json::value& definition);

// `restore` creates such an admin key for itself. Its secret is lost when that process ends.
std::string generate_temporary_key_name();
bool is_temporary_key(const proto::ApiKey& key);

// Returns the same fields and "revoked", but nothing about the secret.
boost::json::object format_key(const proto::ApiKey& key);

std::string_view get_role_name(proto::KeyRole role);

// Returns the rules of the key's allow filter. While they are unknown, that is version 1, which shows the
// least.
ValueRules get_value_rules(const proto::ApiKey& key);
// Whether key is an active one of an earlier release, whose allow filter has no recorded value rules yet.
bool lacks_value_rules(const proto::ApiKey& key);

// Returns the filter, in JSON, of the passages that match the key's allow filter and have none of its
// denied values. It is empty for an unrestricted key. key comes from parse_key_definition.
std::string build_mandatory_filter(const proto::ApiKey& key);

}  // namespace driftless
