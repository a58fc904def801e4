// RPC frames and HTTP requests, delivered in pieces.
#include <fuzzer/FuzzedDataProvider.h>

#include "http/parser.h"
#include "rpc/frame.h"

namespace driftless {
namespace {

void check_frames(std::string_view bytes) {
  std::string_view input = bytes;
  std::string encoded;
  for (auto frame = consume_frame(input); frame && *frame; frame = consume_frame(input)) {
    append_frame(encoded, **frame);
  }
  DRIFTLESS_CHECK(encoded == bytes.substr(0, bytes.size() - input.size()));
}

void check_http_request(std::string_view bytes, size_t piece_bytes) {
  constexpr size_t kMaxBodyBytes = 256;
  HttpParser<HttpRequest> parser(kMaxBodyBytes);
  ReceiveBuffer buffer;
  while (!bytes.empty() && !parser.is_done() && parser.consume(buffer)) {
    const size_t copied_bytes = bytes.copy(buffer.prepare_read().data(), piece_bytes);
    buffer.commit_read(copied_bytes);
    bytes.remove_prefix(copied_bytes);
  }
  DRIFTLESS_CHECK(parser.get_message().body.size() <= kMaxBodyBytes);
  if (const auto path = decode_percent(parser.get_message().target)) {
    DRIFTLESS_CHECK(decode_percent(encode_percent(*path)) == *path);
  }
}

}  // namespace
}  // namespace driftless

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider provider(data, size);
  const auto piece_bytes = provider.ConsumeIntegralInRange<size_t>(1, 200);
  const std::string bytes = provider.ConsumeRemainingBytesAsString();
  driftless::check_frames(bytes);
  driftless::check_http_request(bytes, piece_bytes);
  return 0;
}
