// The messages of a scan. A reply that a gateway accepts must keep its meaning when it is encoded again.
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
  }
}

}  // namespace
}  // namespace driftless

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const google::protobuf::LogSilencer silencer;  // Of the messages about strings that are not UTF-8.
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  driftless::check_request(bytes);
  driftless::check_response(bytes);
  return 0;
}
