#include <map>

#include "gateway/api/routes.h"

namespace driftless {
namespace {

struct Asset {
  std::string_view name;
  std::string_view content;
};

// Only the gateway's own scripts run, and no string is ever parsed as HTML, so passage text stays text.
constexpr std::string_view kContentSecurityPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

std::string get_content_type(std::string_view name) {
  static const std::map<std::string_view, std::string> types_by_extension = {
      {".css", "text/css; charset=utf-8"},
      {".html", "text/html; charset=utf-8"},
      {".js", "text/javascript; charset=utf-8"},
      {".json", "application/json"}};
  return types_by_extension.at(name.substr(name.rfind('.')));
}

}  // namespace

void add_asset_routes(Router& router) {
  const std::vector<Asset> assets = {
#include "gateway/assets.inc"
  };
  for (const Asset& asset : assets) {
    const HttpResponse response = {
        .body = std::string(asset.content),
        .content_type = get_content_type(asset.name),
        .headers = {{"Content-Security-Policy", std::string(kContentSecurityPolicy)},
                    {"X-Content-Type-Options", "nosniff"},
                    {"Cache-Control", "no-cache"}}};
    const std::string path = asset.name == "index.html" ? "/" : fmt::format("/{}", asset.name);
    router.add_route(
        {"GET", path, Role::kNone,
         [response](const ApiRequest& /*request*/, HttpResponder respond) { respond(response); }});
  }
}

}  // namespace driftless
