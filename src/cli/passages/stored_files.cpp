#include "cli/passages/stored_files.h"

#include "cli/client/client_options.h"
#include "common/json.h"
#include "common/text.h"
#include "schema/document_source.h"

namespace driftless {
namespace {

namespace json = boost::json;

// Within the default body limit of common proxies.
constexpr size_t kMaxFileRequestBytes = size_t{900} << 10;

Result<json::object> post_query(GatewayClient& client, const char* target, const std::string& body) {
  return retry_transient_errors([&] { return client.request_json({"POST", target, body}); });
}

std::string get_string(const json::value& object, std::string_view field) {
  const json::string* value = object.at(field).if_string();
  return value == nullptr ? "" : std::string(*value);
}

StoredFile parse_stored_file(const json::value& file) {
  const bool has_later_wall = file.as_object().contains("has_later_wall");
  return {.id = get_string(file, "id"),
          .digest = get_string(file, "digest"),
          .has_source = file.at("has_source").as_bool(),
          .has_wall_on_id = file.as_object().contains("has_wall_on_id"),
          .has_later_wall = has_later_wall,
          .source = has_later_wall ? get_string(file, "source") : ""};
}

}  // namespace

Result<std::vector<std::optional<StoredFile>>> find_stored_files(GatewayClient& client,
                                                                 std::span<const FileQuery> queries) {
  std::vector<std::optional<StoredFile>> files;
  for (size_t max_body_bytes = kMaxFileRequestBytes; files.size() < queries.size();) {
    std::string body = R"({"files":[)";
    size_t end_index = files.size();
    for (; end_index < queries.size() && (end_index == files.size() || body.size() < max_body_bytes);
         ++end_index) {
      body += end_index == files.size() ? "" : ",";
      append_json(
          body,
          json::object{{"source", queries[end_index].source},
                       {"ids", json::array(queries[end_index].ids.begin(), queries[end_index].ids.end())}});
    }
    const Result<json::object> reply = post_query(client, "/v1/files/find", body += "]}");
    if (!reply && reply.error().code == ErrorCode::kTooLarge && end_index > files.size() + 1) {
      max_body_bytes /= 2;
      continue;
    }
    DRIFTLESS_RETURN_IF_ERROR(reply);
    for (size_t index = 0; files.size() < end_index; ++index) {
      const json::value& file = reply->at("files").at(index);
      files.push_back(file.is_null() ? std::nullopt : std::optional(parse_stored_file(file)));
    }
  }
  return files;
}

Result<json::array> read_stored_passages(GatewayClient& client, const std::string& id) {
  json::array passages;
  for (json::value start_index = 0; !start_index.is_null();) {
    const HttpRequest request{
        .target = fmt::format("/v1/document?id={}&start={}", encode_percent(id), format_json(start_index))};
    Result<json::object> page = retry_transient_errors([&] { return client.request_json(request); });
    DRIFTLESS_RETURN_IF_ERROR(page);
    std::ranges::move(page->at("passages").as_array(), std::back_inserter(passages));
    start_index = page->at("next_start");
  }
  return passages;
}

Result<LoadedDocuments> list_loaded_documents(GatewayClient& client, const std::string& load_id,
                                              LaterWalls later_walls) {
  LoadedDocuments documents;
  json::object request{{"load", load_id}};
  if (later_walls != LaterWalls::kIgnore) {
    request["later_walls"] = later_walls == LaterWalls::kOnly ? "only" : "check";
  }
  do {
    const Result<json::object> reply = post_query(client, "/v1/files/list", format_json(request));
    DRIFTLESS_RETURN_IF_ERROR(reply);
    for (const json::value& element : reply->at("files").as_array()) {
      StoredFile file = parse_stored_file(element);
      documents.digests.emplace(file.id, file.digest);
      if (later_walls == LaterWalls::kCheck) {
        if (!element.as_object().contains(kMetadataHashField)) {
          return make_error(ErrorCode::kConflict, "the gateway lists no {}: upgrade it to this release",
                            kMetadataHashField);
        }
        documents.metadata_hashes.emplace(file.id, get_string(element, kMetadataHashField));
      }
      if (file.has_later_wall) {
        documents.later_wall_documents.push_back(std::move(file));
      }
    }
    request["cursor"] = reply->at("next_cursor");
  } while (!request.at("cursor").is_null());
  return documents;
}

}  // namespace driftless
