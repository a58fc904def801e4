#include <boost/url/parse.hpp>
#include <map>

#include "common/json.h"
#include "gateway/api/routes.h"
#include "security/identity_provider.h"

namespace driftless {
namespace {

struct Asset {
  std::string_view name;
  std::string_view content;
};

// Only the gateway's own scripts run, and no string is ever parsed as HTML, so passage text stays text.
constexpr std::string_view kContentSecurityPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src data:; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; "
    "connect-src 'self'";

std::string get_content_type(std::string_view name) {
  static const std::map<std::string_view, std::string> types_by_extension = {
      {".css", "text/css; charset=utf-8"},
      {".html", "text/html; charset=utf-8"},
      {".js", "text/javascript; charset=utf-8"},
      {".json", "application/json"}};
  return types_by_extension.at(name.substr(name.rfind('.')));
}

// The dashboard redeems an authorization code at the provider itself.
std::string format_security_policy(const IdentityProvider* provider) {
  const std::string token_url =
      provider == nullptr ? "" : provider->get_endpoints().value_or(ProviderEndpoints()).token_url;
  const auto url = boost::urls::parse_uri(token_url);
  return std::string(kContentSecurityPolicy) + (url ? " " + std::string(url->encoded_origin()) : "");
}

Result<std::string> describe_provider(const IdentityProvider* provider) {
  if (provider == nullptr) {
    return R"({"issuer":null})";
  }
  return provider->get_endpoints().map(
      [&options = provider->get_options()](const ProviderEndpoints& endpoints) {
        return format_json(boost::json::object{
            {"issuer", options.rules.issuer},
            {"audience", options.rules.audience},
            {"client_id", options.client_id.empty() ? options.rules.audience : options.client_id},
            {"scope", options.scope},
            {"authorization_endpoint", endpoints.authorization_url},
            {"token_endpoint", endpoints.token_url}});
      });
}

}  // namespace

void add_asset_routes(Router& router, const IdentityProvider* provider) {
  router.add_route(
      {"GET", "/oidc.json", Role::kNone, [provider](const ApiRequest& /*request*/, HttpResponder respond) {
         respond(make_json_response(describe_provider(provider)));
       }});
  const std::vector<Asset> assets = {
#include "gateway/assets.inc"
  };
  for (const Asset& asset : assets) {
    const HttpResponse response = {
        .body = std::string(asset.content),
        .content_type = get_content_type(asset.name),
        .headers = {{"X-Content-Type-Options", "nosniff"}, {"Cache-Control", "no-cache"}}};
    const std::string_view name = asset.name.substr(0, asset.name.rfind(".html"));
    const std::string path = name == "index" ? "/" : fmt::format("/{}", name);
    router.add_route({"GET", path, Role::kNone,
                      [response, provider](const ApiRequest& /*request*/, HttpResponder respond) {
                        HttpResponse copy = response;
                        copy.headers.emplace_back("Content-Security-Policy",
                                                  format_security_policy(provider));
                        respond(std::move(copy));
                      }});
  }
}

}  // namespace driftless
