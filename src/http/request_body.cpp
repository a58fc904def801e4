#include "http/request_body.h"

#include <boost/beast/core/string.hpp>
#include <numeric>

#include "common/files/gzip_decoder.h"
#include "common/text.h"

namespace driftless {
namespace {

using boost::beast::iequals;

std::string_view find_coding(const HttpHeaders& headers) {
  const std::string_view coding = find_header(headers, "Content-Encoding");
  return iequals(coding, "identity") ? "" : coding;
}

std::string join_parts(std::vector<std::string> parts) {
  std::string body;
  body.reserve(std::transform_reduce(parts.begin(), parts.end(), size_t{0}, std::plus(),
                                     [](const std::string& part) { return part.size(); }));
  for (std::string& part : parts) {
    body += std::exchange(part, {});
  }
  return body;
}

Result<std::string> decompress_parts(const std::vector<std::string>& parts, size_t max_body_bytes,
                                     MemoryReservation& memory) {
  std::string body;
  const auto append_content = [&](std::string_view block, uint64_t /*offset*/) -> Status {
    if (body.size() + block.size() > max_body_bytes) {
      return make_error(ErrorCode::kTooLarge,
                        "the decompressed body is larger than the limit of {} bytes ({} MiB)", max_body_bytes,
                        max_body_bytes >> 20);
    }
    return memory.try_grow(block.size()).map([&] { body += block; });
  };
  GzipDecoder decoder("the body");
  uint64_t end_offset = 0;
  for (const std::string& part : parts) {
    end_offset += part.size();
    DRIFTLESS_RETURN_IF_ERROR(decoder.decode_block(part, end_offset, append_content));
  }
  DRIFTLESS_RETURN_IF_ERROR(decoder.check_end_of_file());
  return body;
}

}  // namespace

bool is_encoded_body(const HttpHeaders& headers, std::string_view prefix) {
  return !prefix.empty() && (prefix.starts_with(kGzipSignature) || !find_coding(headers).empty());
}

std::optional<HttpResponse> assemble_body(HttpRequest& request, std::vector<std::string> parts,
                                          size_t max_body_bytes, MemoryReservation& memory) {
  if (!is_encoded_body(request.headers, parts.front())) {
    request.body = join_parts(std::move(parts));
    return std::nullopt;
  }
  if (const std::string_view coding = find_coding(request.headers);
      !coding.empty() && !iequals(coding, "gzip") && !iequals(coding, "x-gzip")) {
    HttpResponse refusal = make_error_response(
        {ErrorCode::kInvalidArgument,
         fmt::format("Content-Encoding is \"{}\": expected gzip or none", abbreviate_text(coding, 80))});
    refusal.status = 415;
    refusal.headers.emplace_back("Accept-Encoding", "gzip");
    return refusal;
  }
  Result<std::string> body = decompress_parts(parts, max_body_bytes, memory);
  if (!body) {
    return make_error_response(body.error());
  }
  request.body = std::move(*body);
  return std::nullopt;
}

}  // namespace driftless
