// Gives a cluster the keys and walls of a WallState, and adds closings while the traffic runs.
#pragma once

#include <atomic>
#include <thread>

#include "benchmark/wall_model.h"
#include "http/client.h"

namespace driftless {

struct WallOptions {
  uint32_t initial_count = kMaxInitialWallCount;
  double changes_per_s = 1;
};

// One driver at a time may use a cluster. The const methods are thread-safe.
class WallDriver {
 public:
  // client sends no credentials. admin_headers has an admin key, from which the principals' secrets are
  // derived.
  WallDriver(HttpClient& client, HttpHeaders admin_headers, const WallOptions& options)
      : client_(client), admin_headers_(std::move(admin_headers)), options_(options) {}

  // Also undoes the closings of earlier runs.
  [[nodiscard]] Status start_changes();
  // Returns the latency of each change in milliseconds, or the first failure.
  [[nodiscard]] Result<std::vector<double>> stop_changes();

  const HttpHeaders& get_admin_headers() const { return admin_headers_; }
  HttpHeaders make_headers(uint32_t principal) const;
  WallState get_acknowledged_state() const { return {options_.initial_count, acknowledged_count_}; }
  WallState get_requested_state() const { return {options_.initial_count, requested_count_}; }

 private:
  std::string derive_secret(uint32_t principal) const;
  Result<std::string> send_request(std::string method, std::string target, std::string body = "");
  Status install_keys();
  Status install_walls();
  void add_closings(const std::stop_token& stop);

  HttpClient& client_;
  const HttpHeaders admin_headers_;
  const WallOptions options_;
  std::atomic<uint32_t> requested_count_ = 0;
  std::atomic<uint32_t> acknowledged_count_ = 0;
  Result<std::vector<double>> latencies_ms_;  // Used by thread_ while that runs.
  std::jthread thread_;
};

}  // namespace driftless
