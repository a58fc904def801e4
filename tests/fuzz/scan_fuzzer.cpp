// The messages of a scan. A reply that a gateway accepts must keep its meaning when an aggregator encodes it
// again.
#include "common/compression.h"
#include "common/hash.h"
#include "search/scan_codec.h"

namespace driftless {
namespace {

void check_request(std::string_view bytes) {
  proto::ScanRequest message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return;
  }
  if (const auto queries = decode_scan_request(message)) {
    DRIFTLESS_CHECK(std::ssize(*queries) == message.queries_size());
  }
}

void check_response(std::string_view bytes) {
  const std::vector<ScanPlan> plans(4, {.job = std::make_shared<const SearchJob>()});
  if (const Result<ScanReplies> replies = decode_scan_response(bytes, plans)) {
    const std::string encoded = encode_scan_response(SpaceId{}, {.replies = replies->replies});
    const ScanReplies copy = decode_scan_response(encoded, plans).value();
    DRIFTLESS_CHECK(encode_scan_response(SpaceId{}, copy) == encoded);
    const std::string compressed = encode_scan_response(SpaceId{}, copy, /*may_compress=*/true);
    DRIFTLESS_CHECK(encode_scan_response(SpaceId{}, decode_scan_response(compressed, plans).value()) ==
                    encoded);
  }
}

// Random bytes are seldom a zstd frame, so this compresses them, and then damages the frame.
void check_compressed_response(std::string_view bytes) {
  proto::ScanResponse response;
  response.set_compressed(compress_bytes(bytes));
  check_response(response.SerializeAsString());
  const uint64_t hash = hash_bytes(bytes);
  (*response.mutable_compressed())[hash % response.compressed().size()] = static_cast<char>(hash >> 56);
  check_response(response.SerializeAsString());
}

}  // namespace
}  // namespace driftless

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const google::protobuf::LogSilencer silencer;  // Of the messages about strings that are not UTF-8.
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  driftless::check_request(bytes);
  driftless::check_response(bytes);
  driftless::check_compressed_response(bytes);
  return 0;
}
