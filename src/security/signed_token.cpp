#include "security/signed_token.h"

#include <cjose/cjose.h>

#include <algorithm>

#include "access/viewer.h"
#include "common/json.h"

namespace driftless {
namespace {

namespace json = boost::json;
using SystemClock = std::chrono::system_clock;

// With `none` anyone could sign, and with HMAC anyone who has the public key.
constexpr std::array<std::string_view, 9> kAlgorithms{"RS256", "RS384", "RS512", "PS256", "PS384",
                                                      "PS512", "ES256", "ES384", "ES512"};
// In Okta's access token, `sub` is the login and `uid` the user's ID. In its ID token, `sub` is that ID, and
// `preferred_username` the login. In Microsoft Entra's tokens, only `oid` is the same for all clients.
constexpr std::array<std::string_view, 4> kAliasClaims{"uid", "oid", "preferred_username", "email"};
constexpr size_t kMinRsaBits = 2048;
// The provider's clock may be ahead of this one.
constexpr double kMaxClockSkewSeconds = 60;
constexpr double kMaxUnixSeconds = 4e9;

std::string_view get_header(cjose_jws_t* token, const char* name) {
  const char* value = cjose_header_get(cjose_jws_get_protected(token), name, nullptr);
  return value == nullptr ? "" : value;
}

std::string_view get_string(const json::value& value) {
  return value.is_string() ? value.get_string().subview() : "";
}

template <typename... Arguments>
tl::unexpected<Error> make_token_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kUnauthenticated, "the token {}",
                    fmt::format(format, std::forward<Arguments>(arguments)...));
}

// A wall that denies a group must not miss a member whose token omits it.
Result<std::vector<std::string>> parse_groups(json::object& claims, const std::string& claim_name) {
  const json::value external_claims = claims["_claim_names"];
  const auto is_external = [&](std::string_view name) {
    return external_claims.is_object() && external_claims.get_object().contains(name);
  };
  // The marker of Microsoft Entra has the name "groups", whichever claim would have had them.
  if ((!claims["hasgroups"].is_null() && claims["hasgroups"] != false) || is_external(claim_name) ||
      (claims[claim_name].is_null() && is_external("groups"))) {
    return make_token_error(
        "omits its groups because they are too many: have the provider send only those that walls and roles "
        "use");
  }
  const json::value& list = claims[claim_name];
  std::vector<std::string> groups;
  for (const json::value& group : list.is_null() ? std::span<const json::value>() : view_elements(list)) {
    if (!group.is_string()) {
      return make_token_error("has the {} {}, expected a list of names", claim_name, abbreviate_json(list));
    }
    groups.emplace_back(group.get_string());
  }
  return groups;
}

std::vector<std::string> list_aliases(json::object& claims, std::string_view subject) {
  std::vector<std::string> aliases;
  for (const std::string_view claim_name : kAliasClaims) {
    if (const std::string alias(get_string(claims[claim_name]));
        alias != subject && validate_principal(std::string(kUserPrincipal) + alias)) {
      aliases.push_back(alias);
    }
  }
  return aliases;
}

Result<TokenClaims> parse_claims(std::string_view payload, const TokenRules& rules,
                                 SystemClock::time_point now) {
  json::value document = parse_json(payload).value_or(nullptr);
  if (!is_json_object(document)) {
    return make_token_error("has no JSON object as its payload");
  }
  json::object& claims = document.get_object();
  if (get_string(claims["iss"]) != rules.issuer) {
    return make_token_error("has the issuer {}, expected \"{}\"", abbreviate_json(claims["iss"]),
                            rules.issuer);
  }
  if (std::ranges::count(view_elements(claims["aud"]), rules.audience, get_string) == 0) {
    return make_token_error("has the audience {}, expected \"{}\"", abbreviate_json(claims["aud"]),
                            rules.audience);
  }
  // A provider signs logout and security event tokens for the same audience.
  if (!claims["events"].is_null()) {
    return make_token_error("has the claim events, so it announces an event and grants no access");
  }
  const double now_seconds = std::chrono::duration<double>(now.time_since_epoch()).count();
  const json::value expiry = claims["exp"];
  if (!expiry.is_number() || expiry.to_number<double>() <= now_seconds) {
    return make_token_error("has expired, or has no expiry: exp is {}", abbreviate_json(expiry));
  }
  if (const json::value& start = claims["nbf"];
      !start.is_null() &&
      (!start.is_number() || start.to_number<double>() > now_seconds + kMaxClockSkewSeconds)) {
    return make_token_error("is not valid yet: nbf is {}", abbreviate_json(start));
  }
  const std::string subject(get_string(claims["sub"]));
  if (!validate_principal(std::string(kUserPrincipal) + subject)) {
    return make_token_error("has the subject {}, which no wall could name", abbreviate_json(claims["sub"]));
  }
  const std::chrono::duration<double> expiry_seconds(std::min(expiry.to_number<double>(), kMaxUnixSeconds));
  return parse_groups(claims, rules.groups_claim).map([&](std::vector<std::string> groups) {
    return TokenClaims{
        subject, std::move(groups), !claims[rules.groups_claim].is_null(),
        SystemClock::time_point(std::chrono::duration_cast<SystemClock::duration>(expiry_seconds)),
        list_aliases(claims, subject)};
  });
}

}  // namespace

struct SigningKeys::Key {
  std::unique_ptr<cjose_jwk_t, decltype(&cjose_jwk_release)> jwk;
  std::string id;
};

bool has_token_form(std::string_view secret) {
  return std::ranges::count(secret, '.') == 2;
}

Result<std::shared_ptr<const SigningKeys>> SigningKeys::parse(std::string_view key_set) {
  json::value document = parse_json(key_set).value_or(nullptr);
  if (!is_json_object(document) || !document.get_object()["keys"].is_array()) {
    return make_error(ErrorCode::kInvalidArgument, "the key set is no JSON object with the list keys");
  }
  auto keys = std::make_shared<SigningKeys>();
  for (json::value& entry : document.at("keys").get_array()) {
    const std::string text = format_json(entry);
    Key key{{cjose_jwk_import(text.data(), text.size(), nullptr), cjose_jwk_release}};
    if (!key.jwk || entry.as_object()["use"] == "enc") {
      continue;
    }
    key.id = get_string(entry.as_object()["kid"]);
    if (const cjose_jwk_kty_t type = cjose_jwk_get_kty(key.jwk.get(), nullptr);
        type == CJOSE_JWK_KTY_EC ||
        (type == CJOSE_JWK_KTY_RSA && cjose_jwk_get_keysize(key.jwk.get(), nullptr) >= kMinRsaBits)) {
      keys->keys_.push_back(std::make_shared<const Key>(std::move(key)));
    }
  }
  return keys;
}

Result<TokenClaims> SigningKeys::verify_token(std::string_view token, const TokenRules& rules,
                                              SystemClock::time_point now) const {
  const std::unique_ptr<cjose_jws_t, decltype(&cjose_jws_release)> signed_token(
      cjose_jws_import(token.data(), token.size(), nullptr), cjose_jws_release);
  if (!signed_token || std::ranges::count(kAlgorithms, get_header(signed_token.get(), CJOSE_HDR_ALG)) == 0 ||
      std::unique_ptr<char, decltype(&std::free)>(
          cjose_header_get_raw(cjose_jws_get_protected(signed_token.get()), "crit", nullptr), std::free)) {
    return make_token_error("is malformed, has a critical extension, or is not signed with RSA or ECDSA");
  }
  const std::string_view key_id = get_header(signed_token.get(), CJOSE_HDR_KID);
  if (std::ranges::none_of(keys_, [&](const std::shared_ptr<const Key>& key) {
        return (key_id.empty() || key_id == key->id) &&
               cjose_jws_verify(signed_token.get(), key->jwk.get(), nullptr);
      })) {
    return make_error(ErrorCode::kNotFound, "the token is not signed by a current key of {}", rules.issuer);
  }
  uint8_t* payload = nullptr;
  size_t payload_bytes = 0;
  cjose_jws_get_plaintext(signed_token.get(), &payload, &payload_bytes, nullptr);
  return parse_claims({reinterpret_cast<const char*>(payload), payload_bytes}, rules, now);
}

}  // namespace driftless
