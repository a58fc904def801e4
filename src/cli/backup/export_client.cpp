#include "cli/backup/export_client.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <charconv>

#include "common/backup_headers.h"
#include "common/hash.h"
#include "common/json.h"

namespace driftless {
namespace {

namespace json = boost::json;

std::optional<uint64_t> find_integer_header(const HttpResponse& response, std::string_view name) {
  const std::string_view text = find_header(response.headers, name);
  uint64_t value = 0;
  return std::from_chars(text.data(), text.data() + text.size(), value).ec == std::errc()
             ? std::optional(value)
             : std::nullopt;
}

}  // namespace

Result<ExportClient> ExportClient::connect(GatewayClient& client) {
  const Result<HttpResponse> response = client.send_with_retries({.target = "/v1/export/state"});
  DRIFTLESS_RETURN_IF_ERROR(response);
  ExportClient connected(client, find_header(response->headers, kClusterIdHeader));
  DRIFTLESS_RETURN_IF_ERROR(connected.check_response("/v1/export/state", *response));
  const Result<json::value> state = parse_json(response->body);
  DRIFTLESS_RETURN_IF_ERROR(state);
  if (!state->as_object().contains("shards")) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the cluster runs a release before 0.3.0: take the backup with the binary of that release");
  }
  for (const json::value& shard : state->at("shards").as_array()) {
    connected.shards_.push_back(ShardId{shard.to_number<uint32_t>()});
  }
  connected.passage_count_ = state->at("passage_count").to_number<uint64_t>();
  return connected;
}

Status ExportClient::check_response(std::string_view target, const HttpResponse& response) const {
  const std::string_view expected_digest = find_header(response.headers, kPageDigestHeader);
  if (const std::string digest = format_page_digest(hash_bytes(response.body)); digest != expected_digest) {
    return make_error(ErrorCode::kCorruption, "the reply to {} has digest {}, but {} is \"{}\"", target,
                      digest, kPageDigestHeader, expected_digest);
  }
  if (const std::string_view cluster_id = find_header(response.headers, kClusterIdHeader);
      cluster_id != cluster_id_) {
    return make_error(ErrorCode::kClusterMismatch,
                      "the URL leads to another cluster than at the start: expected cluster ID {}, got {}",
                      cluster_id_, cluster_id);
  }
  return {};
}

Result<HttpResponse> ExportClient::send_request(const HttpRequest& request) const {
  Result<HttpResponse> response = client_->send_with_retries(request);
  DRIFTLESS_RETURN_IF_ERROR(response);
  DRIFTLESS_RETURN_IF_ERROR(check_response(request.target, *response));
  return response;
}

Result<ModelBundlePointer> ExportClient::fetch_model() const {
  return send_request({.target = "/v1/export/model"}).and_then([](HttpResponse response) {
    return ModelBundle::parse(std::move(response.body));
  });
}

Result<std::string> ExportClient::fetch_key_lines() const {
  return send_request({.target = "/v1/export/keys"}).map([](HttpResponse response) {
    return std::move(response.body);
  });
}

Result<ExportPage> ExportClient::fetch_page(const ExportCursor& cursor) const {
  Result<HttpResponse> response = send_request(
      {.target = fmt::format("/v1/export/passages?shard={}&snapshot={}&after={}", to_underlying(cursor.shard),
                             cursor.snapshot, cursor.after_version)});
  DRIFTLESS_RETURN_IF_ERROR(response);
  const std::string digests(find_header(response->headers, kIncompleteDocumentsHeader));
  ExportPage page{std::move(response->body), absl::StrSplit(digests, ',', absl::SkipEmpty())};
  const uint64_t line_count = cursor.line_count + std::ranges::count(page.lines, '\n');
  if (const std::optional<Version> version = find_integer_header(*response, kNextCursorHeader)) {
    const std::string_view snapshot =
        cursor.after_version == 0 ? find_header(response->headers, kSnapshotHeader) : cursor.snapshot;
    page.next = ExportCursor{cursor.shard, std::string(snapshot), *version, line_count};
  } else if (find_integer_header(*response, kPassageCountHeader) != line_count) {
    return make_error(ErrorCode::kCorruption, "shard {} ended after {} lines, but {} is \"{}\"",
                      to_underlying(cursor.shard), line_count, kPassageCountHeader,
                      find_header(response->headers, kPassageCountHeader));
  }
  return page;
}

}  // namespace driftless
