// Verifies the JSON Web Tokens of an OpenID Connect provider. Has no I/O.
#pragma once

#include <chrono>
#include <memory>
#include <string>
#include <vector>

#include "common/result.h"

namespace driftless {

struct TokenRules {
  std::string issuer;
  std::string audience;
  std::string groups_claim = "groups";
};

struct TokenClaims {
  std::string subject;
  std::vector<std::string> groups;
  bool has_groups_claim = false;
  std::chrono::system_clock::time_point expiry_time;
  // The user's other names, which the provider's other kinds of token may have as their subject.
  std::vector<std::string> aliases;
};

// Whether secret has the three parts of a signed token.
bool has_token_form(std::string_view secret);

// The public keys of a provider. Immutable.
class SigningKeys {
 public:
  // Parses a JWK Set. It keeps the signature keys that are elliptic, or RSA with at least 2,048 bits.
  [[nodiscard]] static Result<std::shared_ptr<const SigningKeys>> parse(std::string_view key_set);

  // Fails with kNotFound if none of these keys has signed the token, so that a newer one may have. Every
  // other failure is kUnauthenticated.
  [[nodiscard]] Result<TokenClaims> verify_token(std::string_view token, const TokenRules& rules,
                                                 std::chrono::system_clock::time_point now) const;

 private:
  struct Key;

  std::vector<std::shared_ptr<const Key>> keys_;
};

}  // namespace driftless
