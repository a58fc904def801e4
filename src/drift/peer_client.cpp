#include "drift/peer_client.h"

#include <algorithm>
#include <thread>

#include "common/hash.h"
#include "rpc/hedged_call.h"

namespace driftless {
namespace {

constexpr size_t kMaxAttemptCount = 4;
constexpr Duration kBlockingTimeout = std::chrono::seconds(2);
// At first only one process has a new bundle, and the others refuse at once.
constexpr size_t kMaxBundleSourceCount = 64;
// For a peer that has already sent a part of the bundle.
constexpr Duration kNextChunkTimeout = std::chrono::seconds(10);
constexpr size_t kRequiredCopyCount = 2;
constexpr Duration kCopyPollInterval = std::chrono::milliseconds(20);
// A witness embeds this much of any text in a small fraction of kBlockingTimeout.
constexpr size_t kMaxWitnessRequestBytes = size_t{128} << 10;

// Returns how many of the first texts fit in one request, and at least one.
size_t count_request_texts(TextSpan texts) {
  size_t text_count = 1;
  for (size_t byte_count = texts.front().size(); text_count < texts.size(); ++text_count) {
    byte_count += texts[text_count].size();
    if (byte_count > kMaxWitnessRequestBytes) {
      break;
    }
  }
  return text_count;
}

Result<std::vector<uint64_t>> read_digests(const proto::WitnessRequest& request,
                                           const Result<proto::WitnessResponse>& response) {
  DRIFTLESS_RETURN_IF_ERROR(response);
  if (response->code_digests_size() != request.texts_size()) {
    return make_error(ErrorCode::kCorruption, "the witness returned {} digests for {} texts",
                      response->code_digests_size(), request.texts_size());
  }
  return std::vector<uint64_t>(response->code_digests().begin(), response->code_digests().end());
}

}  // namespace

PeerClient::PeerClient(const RpcCredentials& credentials) : client_(loop_, credentials) {}

void PeerClient::request_digests(EventLoop& loop, RpcClient& client,
                                 std::shared_ptr<const proto::WitnessRequest> request,
                                 const WitnessOptions& options,
                                 Callback<void(Result<WitnessReply>)> on_result) {
  HedgedRequest call{selector_.select(kMaxAttemptCount, options.fallback_addresses),
                     get_method_id<proto::WitnessRequest>(),
                     request->SerializeAsString(),
                     Clock::now() + options.timeout,
                     options.hedge_delay,
                     [this](const std::string& address) { selector_.penalize(address); }};
  call.addresses.insert(call.addresses.end(), options.fallback_addresses.begin(),
                        options.fallback_addresses.end());
  call_hedged(loop, client, std::move(call),
              [request = std::move(request),
               on_result = std::move(on_result)](const Result<HedgedReply>& reply) mutable {
                auto digests = read_digests(*request, reply.and_then([](const HedgedReply& view) {
                  return parse_message<proto::WitnessResponse>(view.payload);
                }));
                if (digests) {
                  on_result(WitnessReply{std::string(reply->address), std::move(*digests)});
                } else {
                  on_result(make_error(ErrorCode::kUnavailable, "no other process confirmed the code: {}",
                                       digests.error().message));
                }
              });
}

void PeerClient::send_drift_notice(const std::string& address, SpaceId space) {
  proto::DriftNotice notice;
  notice.set_space(to_underlying(space));
  client_.send(address, notice);
  selector_.penalize(address);
}

template <typename Value>
Result<Value> PeerClient::try_peers(size_t max_attempt_count, std::span<const std::string> excluded,
                                    absl::FunctionRef<Result<Value>(const std::string&)> call) {
  std::string last_error = "no peer is known";
  for (const std::string& address : selector_.select(max_attempt_count, excluded)) {
    if (is_cancelled_) {
      return make_error(ErrorCode::kUnavailable, "the process is stopping");
    }
    Result<Value> result = call(address);
    if (result) {
      return result;
    }
    selector_.penalize(address);
    last_error = fmt::format("{}: {}", address, result.error().message);
  }
  return make_error(ErrorCode::kUnavailable, "no other process answered: {}", last_error);
}

Result<std::vector<uint64_t>> PeerClient::fetch_digests(SpaceId space, TextSpan texts,
                                                        std::span<const std::string> excluded) {
  std::vector<uint64_t> digests;
  while (digests.size() < texts.size()) {
    const TextSpan remaining_texts = texts.subspan(digests.size());
    proto::WitnessRequest request;
    request.set_space(to_underlying(space));
    request.set_is_background(true);
    set_request_texts(request, remaining_texts.first(count_request_texts(remaining_texts)));
    const auto reply =
        try_peers<std::vector<uint64_t>>(kMaxAttemptCount, excluded, [&](const std::string& address) {
          return read_digests(
              request, client_.call_blocking<proto::WitnessResponse>(address, request, kBlockingTimeout));
        });
    DRIFTLESS_RETURN_IF_ERROR(reply);
    digests.insert(digests.end(), reply->begin(), reply->end());
  }
  return digests;
}

Result<std::vector<EncodedVector>> PeerClient::fetch_arbitration(const proto::ArbitrationRequest& request,
                                                                 std::span<const std::string> excluded) {
  return try_peers<std::vector<EncodedVector>>(
      kMaxAttemptCount, excluded, [&](const std::string& address) -> Result<std::vector<EncodedVector>> {
        const auto response =
            client_.call_blocking<proto::ArbitrationResponse>(address, request, kBlockingTimeout);
        DRIFTLESS_RETURN_IF_ERROR(response);
        if (response->vectors_size() != request.texts_size()) {
          return make_error(ErrorCode::kCorruption, "the arbiter returned {} vectors for {} texts",
                            response->vectors_size(), request.texts_size());
        }
        return std::vector<EncodedVector>(response->vectors().begin(), response->vectors().end());
      });
}

Result<ModelBundlePointer> PeerClient::fetch_bundle(const std::string& bundle_digest) {
  return try_peers<ModelBundlePointer>(kMaxBundleSourceCount, {}, [&](const std::string& address) {
    return download_bundle(address, bundle_digest);
  });
}

bool PeerClient::wait_for_bundle_copies(const std::string& bundle_digest, Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  proto::BundleChunkRequest request;
  request.set_bundle_digest(bundle_digest);
  std::vector<std::string> holders;
  while (!is_cancelled_ && Clock::now() < deadline) {
    const std::vector<std::string> candidates = selector_.select(1, holders);
    if (candidates.empty() || holders.size() >= kRequiredCopyCount) {
      return true;
    }
    if (client_.call_blocking<proto::BundleChunkResponse>(candidates.front(), request, kBlockingTimeout)) {
      holders.push_back(candidates.front());
    } else {
      std::this_thread::sleep_for(kCopyPollInterval);
    }
  }
  return !holders.empty();
}

Result<ModelBundlePointer> PeerClient::download_bundle(const std::string& address,
                                                       const std::string& bundle_digest) {
  proto::BundleChunkRequest request;
  request.set_bundle_digest(bundle_digest);
  std::string bytes;
  for (uint64_t total_size = 1; bytes.size() < total_size;) {
    if (is_cancelled_) {
      return make_error(ErrorCode::kUnavailable, "the process is stopping");
    }
    request.set_offset(bytes.size());
    const auto chunk = client_.call_blocking<proto::BundleChunkResponse>(
        address, request, bytes.empty() ? kBlockingTimeout : kNextChunkTimeout);
    DRIFTLESS_RETURN_IF_ERROR(chunk);
    total_size = chunk->total_size();
    if (total_size > kMaxBundleBytes || chunk->data().empty()) {
      return make_error(ErrorCode::kCorruption, "received {} bytes of a bundle of {} bytes; the limit is {}",
                        chunk->data().size(), total_size, kMaxBundleBytes);
    }
    bytes += chunk->data();
  }
  auto bundle = ModelBundle::parse(std::move(bytes));
  if (bundle && (*bundle)->get_digest() != bundle_digest) {
    return make_error(ErrorCode::kCorruption, "bundle digest mismatch: expected={}, actual={}",
                      encode_hex(bundle_digest), encode_hex((*bundle)->get_digest()));
  }
  return bundle;
}

}  // namespace driftless
