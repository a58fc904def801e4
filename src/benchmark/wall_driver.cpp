#include "benchmark/wall_driver.h"

#include <set>

#include "benchmark/records.h"
#include "common/hash.h"
#include "common/json.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr uint32_t kKeysPerImport = 100;
constexpr Duration kRequestTimeout = std::chrono::minutes(5);

}  // namespace

std::string WallDriver::derive_secret(uint32_t principal) const {
  return "dl_" + encode_hex(compute_sha256(
                     fmt::format("{} {}", find_header(admin_headers_, "Authorization"), principal)));
}

HttpHeaders WallDriver::make_headers(uint32_t principal) const {
  return {{"Authorization", "Bearer " + derive_secret(principal)}};
}

Result<std::string> WallDriver::send_request(std::string method, std::string target, std::string body) {
  Result<HttpResponse> response = client_.send_blocking(
      {std::move(method), std::move(target), std::move(body), admin_headers_}, kRequestTimeout);
  DRIFTLESS_RETURN_IF_ERROR(response);
  return response->status == 200 ? Result<std::string>(std::move(response->body))
                                 : tl::unexpected(parse_error_response(*response));
}

Status WallDriver::install_keys() {
  if (find_header(admin_headers_, "Authorization").empty()) {
    return make_error(ErrorCode::kInvalidArgument, "--profile walls needs an admin key as --api-key");
  }
  const Result<std::string> installed = send_request("GET", "/v1/export/keys");
  DRIFTLESS_RETURN_IF_ERROR(installed);
  const auto hash_secret = [&](uint32_t principal) {
    return encode_hex(compute_sha256(derive_secret(principal)));
  };
  if (installed->find(hash_secret(kPrincipalCount - 1)) != std::string::npos) {
    return {};
  }
  for (uint32_t first = 0; first < kPrincipalCount; first += kKeysPerImport) {
    std::string lines;
    for (uint32_t principal = first; principal < first + kKeysPerImport; ++principal) {
      lines += format_json(json::object{{"name", format_principal_name(principal)},
                                        {"role", "write"},
                                        {"groups", json::value_from(list_principal_groups(principal))},
                                        {"revoked", false},
                                        {"secret_sha256", hash_secret(principal)}}) +
               '\n';
    }
    DRIFTLESS_RETURN_IF_ERROR(send_request("POST", "/v1/import/keys", std::move(lines)));
  }
  return {};
}

Status WallDriver::install_walls() {
  const Result<json::value> installed =
      send_request("GET", "/v1/walls").and_then([](const std::string& body) { return parse_json(body); });
  DRIFTLESS_RETURN_IF_ERROR(installed);
  std::set<std::string> names;
  for (const json::value& wall : installed->at("walls").as_array()) {
    names.emplace(wall.at("name").as_string());
  }
  std::string lines;
  const auto add_line = [&](const std::string& line, bool is_active) {
    lines += is_active || names.contains(std::string(parse_json(line)->at("name").as_string())) ? line : "";
  };
  for (uint32_t index = 0; index < kMaxInitialWallCount; ++index) {
    add_line(format_initial_wall(index, index < options_.initial_count), index < options_.initial_count);
    add_line(format_closing_wall(index, false), false);
  }
  return lines.empty() ? Status()
                       : send_request("POST", "/v1/walls", std::move(lines)).map([](const std::string&) {});
}

Status WallDriver::start_changes() {
  DRIFTLESS_RETURN_IF_ERROR(install_keys().and_then([this] { return install_walls(); }));
  if (options_.changes_per_s > 0) {
    thread_ = std::jthread([this](const std::stop_token& stop) { add_closings(stop); });
  }
  return {};
}

void WallDriver::add_closings(const std::stop_token& stop) {
  const TimePoint start_time = Clock::now();
  while (!stop.stop_requested() && requested_count_ < kMaxInitialWallCount) {
    const TimePoint scheduled_time = start_time + convert_seconds(requested_count_ / options_.changes_per_s);
    if (Clock::now() < scheduled_time) {
      std::this_thread::sleep_until(std::min(scheduled_time, Clock::now() + std::chrono::milliseconds(100)));
      continue;
    }
    if (const Result<std::string> reply =
            send_request("POST", "/v1/walls", format_closing_wall(requested_count_++, true));
        !reply) {
      latencies_ms_ = tl::unexpected(reply.error());
      return;
    }
    ++acknowledged_count_;
    latencies_ms_->push_back(
        std::chrono::duration<double, std::milli>(Clock::now() - scheduled_time).count());
  }
}

Result<std::vector<double>> WallDriver::stop_changes() {
  thread_ = {};
  return latencies_ms_;
}

}  // namespace driftless
