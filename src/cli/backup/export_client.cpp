#include "cli/backup/export_client.h"

#include <algorithm>
#include <charconv>

#include "common/backup_headers.h"
#include "common/hash.h"
#include "common/json.h"
#include "common/passages/line_reader.h"

namespace driftless {
namespace {

namespace json = boost::json;

// The length of proto::UnfinishedDocument::id_digest.
constexpr size_t kIdDigestBytes = 16;

std::optional<uint64_t> find_integer_header(const HttpResponse& response, std::string_view name) {
  const std::string_view text = find_header(response.headers, name);
  uint64_t value = 0;
  return std::from_chars(text.data(), text.data() + text.size(), value).ec == std::errc()
             ? std::optional(value)
             : std::nullopt;
}

Result<json::value> parse_body(const HttpResponse& response) {
  return parse_json(response.body);
}

}  // namespace

bool ClusterWriteState::has_open_write(std::string_view document_id) const {
  return locked_id_hashes.contains(hash_bytes(document_id)) ||
         unfinished_id_digests.contains(encode_hex(compute_sha256(document_id).substr(0, kIdDigestBytes)));
}

Result<ExportClient> ExportClient::connect(GatewayClient& client) {
  return client.send_with_retries({.target = "/v1/export/state"}).map([&](const HttpResponse& response) {
    return ExportClient(client, find_header(response.headers, kClusterIdHeader));
  });
}

Result<HttpResponse> ExportClient::send_request(const HttpRequest& request) const {
  Result<HttpResponse> response = client_->send_with_retries(request);
  DRIFTLESS_RETURN_IF_ERROR(response);
  const std::string_view expected_digest = find_header(response->headers, kPageDigestHeader);
  if (const std::string digest = format_page_digest(hash_bytes(response->body)); digest != expected_digest) {
    return make_error(ErrorCode::kCorruption, "the reply to {} has digest {}, but {} is \"{}\"",
                      request.target, digest, kPageDigestHeader, expected_digest);
  }
  if (const std::string_view cluster_id = find_header(response->headers, kClusterIdHeader);
      cluster_id != cluster_id_) {
    return make_error(ErrorCode::kClusterMismatch,
                      "the URL leads to another cluster than at the start: expected cluster ID {}, got {}",
                      cluster_id_, cluster_id);
  }
  return response;
}

Result<ClusterWriteState> ExportClient::fetch_write_state() const {
  return send_request({.target = "/v1/export/state"}).and_then(parse_body).map([](const json::value& state) {
    return ClusterWriteState{json::value_to<std::vector<Version>>(state.at("last_versions")),
                             json::value_to<std::vector<Version>>(state.at("max_deleted_first_versions")),
                             json::value_to<std::set<uint64_t>>(state.at("locked_id_hashes")),
                             json::value_to<std::set<std::string>>(state.at("unfinished_id_digests"))};
  });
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
  Result<HttpResponse> response =
      send_request({.target = fmt::format("/v1/export/passages?shard={}&after={}",
                                          to_underlying(cursor.shard), cursor.after_version)});
  DRIFTLESS_RETURN_IF_ERROR(response);
  ExportPage page{.cursor = cursor, .lines = std::move(response->body)};
  const uint64_t line_count = cursor.line_count + std::ranges::count(page.lines, '\n');
  if (const std::optional<Version> version = find_integer_header(*response, kNextCursorHeader)) {
    page.next = ExportCursor{cursor.shard, *version, line_count};
    return page;
  }
  // A passage that was edited or deleted during the export adds a line without adding to the count.
  const std::optional<uint64_t> passage_count = find_integer_header(*response, kPassageCountHeader);
  if (!passage_count || line_count < *passage_count) {
    return make_error(ErrorCode::kCorruption, "shard {} ended after {} lines, but {} is \"{}\"",
                      to_underlying(cursor.shard), line_count, kPassageCountHeader,
                      find_header(response->headers, kPassageCountHeader));
  }
  return page;
}

Result<std::set<std::string>> ExportClient::fetch_live_ids(ShardId shard, Version after_version,
                                                           Version last_version) const {
  std::set<std::string> ids;
  while (after_version < last_version) {
    const Result<HttpResponse> response =
        send_request({.target = fmt::format("/v1/export/ids?shard={}&after={}&last={}", to_underlying(shard),
                                            after_version, last_version)});
    DRIFTLESS_RETURN_IF_ERROR(response);
    DRIFTLESS_RETURN_IF_ERROR(visit_buffer_lines(response->body, [&](const InputLine& line) {
      return parse_json(line.text).map([&](const json::value& id) { ids.emplace(id.as_string()); });
    }));
    after_version = find_integer_header(*response, kNextCursorHeader).value_or(last_version);
  }
  return ids;
}

Result<ExportedDocumentPage> ExportClient::fetch_documents(std::span<const std::string> document_ids,
                                                           const std::vector<Version>& exported_versions,
                                                           size_t max_bytes) const {
  const json::object body{{"ids", json::array(document_ids.begin(), document_ids.end())},
                          {"exported_versions", json::value_from(exported_versions)},
                          {"max_bytes", max_bytes}};
  return send_request({"POST", "/v1/export/documents", format_json(body)})
      .and_then(parse_body)
      .map([](const json::value& page) {
        return ExportedDocumentPage{
            json::value_to<std::vector<std::vector<uint64_t>>>(page.at("passage_indexes")),
            json::value_to<std::vector<Version>>(page.at("exported_versions")),
            json::value_to<std::string>(page.at("lines")),
            json::value_to<std::vector<std::string>>(page.at("unfinished_documents"))};
      });
}

}  // namespace driftless
