#include "http/content_coding.h"

#include <boost/beast/core/string.hpp>

#include "common/files/gzip_decoder.h"
#include "common/text.h"

namespace driftless {
namespace {

using boost::beast::iequals;

// Deflate expands at most 1,032-fold, so one step produces at most about 4 MiB.
constexpr size_t kStepInputBytes = 4096;

std::string_view find_coding(const HttpRequest& request) {
  const std::string_view coding = find_header(request.headers, "Content-Encoding");
  return iequals(coding, "identity") ? "" : coding;
}

}  // namespace

bool has_encoded_body(const HttpRequest& request) {
  return !request.body.empty() && (request.body.starts_with(kGzipSignature) || !find_coding(request).empty());
}

Task<std::optional<HttpResponse>> decode_body(HttpRequest& request, size_t max_body_bytes,
                                              MemoryReservation& memory) {
  if (const std::string_view coding = find_coding(request);
      !coding.empty() && !iequals(coding, "gzip") && !iequals(coding, "x-gzip")) {
    HttpResponse refusal = make_error_response(
        {ErrorCode::kInvalidArgument,
         fmt::format("Content-Encoding is \"{}\": expected gzip or none", abbreviate_text(coding, 80))});
    refusal.status = 415;
    refusal.headers.emplace_back("Accept-Encoding", "gzip");
    co_return refusal;
  }
  const std::string input = std::exchange(request.body, {});
  const auto append_content = [&](std::string_view block, uint64_t /*offset*/) -> Status {
    if (request.body.size() + block.size() > max_body_bytes) {
      return make_error(ErrorCode::kTooLarge,
                        "the decompressed body is larger than the limit of {} bytes ({} MiB)", max_body_bytes,
                        max_body_bytes >> 20);
    }
    return memory.try_grow(block.size()).map([&] { request.body += block; });
  };
  GzipDecoder decoder("the body");
  Status status;
  for (size_t offset = 0; status && offset < input.size(); offset += kStepInputBytes) {
    const std::string_view block = std::string_view(input).substr(offset, kStepInputBytes);
    status = decoder.decode_block(block, offset + block.size(), append_content);
    co_await sleep_for(Duration::zero());
  }
  status = status.and_then([&] { return decoder.check_end_of_file(); });
  if (status) {
    co_return std::nullopt;
  }
  co_return make_error_response(status.error());
}

}  // namespace driftless
