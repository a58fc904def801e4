#include "cli/backup/export_client.h"

#include <algorithm>
#include <charconv>

#include "common/hash.h"

namespace driftless {

Result<ExportSettings> fetch_export_settings(GatewayClient& client) {
  Result<HttpResponse> response = client.send_with_retries({.target = "/v1/export/model"});
  DRIFTLESS_RETURN_IF_ERROR(response);
  const std::string_view header = find_header(response->headers, "Driftless-Shard-Count");
  uint32_t shard_count = 0;
  std::from_chars(header.data(), header.data() + header.size(), shard_count);
  if (shard_count == 0) {
    return make_error(ErrorCode::kUnavailable, "Driftless-Shard-Count is \"{}\": expected a positive integer",
                      header);
  }
  return ModelBundle::parse(std::move(response->body)).map([shard_count](ModelBundlePointer model) {
    return ExportSettings{std::move(model), shard_count};
  });
}

Result<ExportPage> fetch_page(GatewayClient& client, const ExportCursor& cursor) {
  Result<HttpResponse> response =
      client.send_with_retries({.target = fmt::format("/v1/export/passages?shard={}&after={}",
                                                      to_underlying(cursor.shard), cursor.after)});
  DRIFTLESS_RETURN_IF_ERROR(response);
  ExportPage page{.lines = std::move(response->body)};
  const std::string_view expected_digest = find_header(response->headers, "Driftless-Page-Digest");
  if (const std::string digest = fmt::format("{:016x}", hash_bytes(page.lines)); digest != expected_digest) {
    return make_error(ErrorCode::kCorruption,
                      "a page of shard {} has digest {}, but Driftless-Page-Digest is \"{}\"",
                      to_underlying(cursor.shard), digest, expected_digest);
  }
  const uint64_t line_count = cursor.line_count + std::ranges::count(page.lines, '\n');
  if (const std::string_view after = find_header(response->headers, "Driftless-Next-Cursor");
      !after.empty()) {
    page.next = ExportCursor{cursor.shard, std::string(after), line_count};
    return page;
  }
  // A passage that was edited or deleted during the export adds a line without adding to the count.
  const std::string_view header = find_header(response->headers, "Driftless-Passage-Count");
  uint64_t passage_count = 0;
  if (std::from_chars(header.data(), header.data() + header.size(), passage_count).ec != std::errc() ||
      line_count < passage_count) {
    return make_error(ErrorCode::kCorruption,
                      "shard {} ended after {} lines, but Driftless-Passage-Count is \"{}\"",
                      to_underlying(cursor.shard), line_count, header);
  }
  return page;
}

}  // namespace driftless
