// The calls by which one process has another check its codes, or obtains a bundle from it.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "common/concurrency/event_loop.h"
#include "drift/monitored_embedder.h"
#include "drift/peer_selector.h"
#include "embedding/model/model_bundle.h"
#include "proto/drift.pb.h"
#include "rpc/client.h"

namespace driftless {

struct WitnessOptions {
  Duration timeout{};
  Duration hedge_delay{};
  std::span<const std::string> fallback_addresses;  // Asked only after other peers.
};

struct WitnessReply {
  std::string address;
  std::vector<uint64_t> code_digests;  // One per text of the request.
};

// Thread-safe. Every call tries a few randomly chosen peers, and fails with kUnavailable if none answers.
class PeerClient {
 public:
  explicit PeerClient(const RpcCredentials& credentials);
  ~PeerClient() { stop(); }

  void set_peers(std::vector<std::string> addresses) { selector_.set_peers(std::move(addresses)); }

  // Asks a further peer whenever one fails or is slow. on_result runs once, on the loop of `client`.
  void request_digests(EventLoop& loop, RpcClient& client,
                       std::shared_ptr<const proto::WitnessRequest> request, const WitnessOptions& options,
                       Callback<void(Result<WitnessReply>)> on_result);

  // Tells a witness that it lost an arbitration.
  void send_drift_notice(const std::string& address, SpaceId space);

  // These four block.
  [[nodiscard]] Result<std::vector<uint64_t>> fetch_digests(SpaceId space, TextSpan texts,
                                                            std::span<const std::string> excluded);
  [[nodiscard]] Result<std::vector<EncodedVector>> fetch_arbitration(const proto::ArbitrationRequest& request,
                                                                     std::span<const std::string> excluded);
  [[nodiscard]] Result<ModelBundlePointer> fetch_bundle(const std::string& bundle_digest);
  // See DriftService::wait_for_model_copies.
  [[nodiscard]] bool wait_for_bundle_copies(const std::string& bundle_digest, Duration timeout);

  // Makes blocking calls fail after their current attempt.
  void cancel() { is_cancelled_ = true; }
  void stop() { loop_.stop(); }

 private:
  template <typename Value>
  Result<Value> try_peers(size_t max_attempt_count, std::span<const std::string> excluded,
                          absl::FunctionRef<Result<Value>(const std::string&)> call);
  Result<ModelBundlePointer> download_bundle(const std::string& address, const std::string& bundle_digest);

  EventLoop loop_{"drift-peers"};
  RpcClient client_;
  PeerSelector selector_;
  std::atomic<bool> is_cancelled_ = false;
};

// Fills the `texts` field of a request.
template <typename Request>
void set_request_texts(Request& request, TextSpan texts) {
  for (const std::string_view text : texts) {
    request.add_texts(text.data(), text.size());
  }
}

template <typename Request>
TextRole get_request_role(const Request& request) {
  return request.are_queries() ? TextRole::kQuery : TextRole::kPassage;
}

template <typename Request>
std::vector<std::string_view> view_request_texts(const Request& request) {
  return {request.texts().begin(), request.texts().end()};
}

}  // namespace driftless
