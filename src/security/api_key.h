// API keys in the form that POST /v1/keys takes and GET /v1/keys returns.
#pragma once

#include <boost/json/fwd.hpp>
#include <string>
#include <string_view>

#include "common/result.h"
#include "proto/access.pb.h"

namespace driftless {

class FilterBinder;

inline constexpr uint32_t kApiKeyFormatVersion = 3;
// See ApiKey.value_rules. Only src/migration knows the versions before it.
inline constexpr uint32_t kCurrentValueRules = 5;

// Returns a new secret with 256 random bits. A hash without salt or stretching protects such a secret.
std::string generate_key_secret();

// Parses {"name", "role", "allow", "deny", "groups", "priority", "max_rate"}. The result has no secret and no
// revision.
[[nodiscard]] Result<proto::ApiKey> parse_key_definition(std::string_view body, FilterBinder& binder);
// The same without declared fields.
[[nodiscard]] Result<proto::ApiKey> parse_key_definition(std::string_view body);
// The same for a key that some release has accepted. It checks only the structure of the wall.
[[nodiscard]] Result<proto::ApiKey> parse_exported_key(const boost::json::value& definition);

// `restore` creates such an admin key for itself. Its secret is lost when that process ends.
std::string generate_temporary_key_name();
bool is_temporary_key(const proto::ApiKey& key);

// Returns the same fields and "revoked", and where they apply "converting" and "disabled_reason", but nothing
// about the secret.
boost::json::object format_key(const proto::ApiKey& key);

// Returns ApiKey.field_types, or an empty object if that does not parse.
boost::json::object parse_field_types(const proto::ApiKey& key);

std::string_view get_role_name(proto::KeyRole role);

bool has_wall(const proto::ApiKey& key);
// Whether key is an active one with the wall of an earlier release. It grants nothing until that is
// converted.
bool needs_wall_conversion(const proto::ApiKey& key);
// Whether key is an active one of an earlier release, whose allow filter has no recorded value rules yet.
bool lacks_value_rules(const proto::ApiKey& key);

// Returns the filter, in JSON, of the passages that match the key's allow filter and have none of its
// denied values. It is empty for an unrestricted key, and no filter if a part of the wall is malformed.
std::string build_mandatory_filter(const proto::ApiKey& key);

// Fails unless mandatory_filter, a result of that function, is empty, or JSON objects. It tests no operand.
[[nodiscard]] Status check_wall_syntax(std::string_view mandatory_filter);

}  // namespace driftless
