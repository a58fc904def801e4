#include "cli/passages/stored_files.h"

#include "cli/client/client_options.h"
#include "common/json.h"
#include "common/text.h"

namespace driftless {
namespace {

namespace json = boost::json;

// Within the default body limit of common proxies.
constexpr size_t kMaxBodyBytes = size_t{900} << 10;

Result<json::object> post_query(GatewayClient& client, const char* target, const std::string& body) {
  return retry_transient_errors([&] { return client.request_json({"POST", target, body}); });
}

std::string get_string(const json::value& object, std::string_view field) {
  const json::string* value = object.at(field).if_string();
  return value == nullptr ? "" : std::string(*value);
}

}  // namespace

Result<std::vector<std::optional<StoredFile>>> find_stored_files(GatewayClient& client,
                                                                 std::span<const FileQuery> queries) {
  std::vector<std::optional<StoredFile>> files;
  for (size_t max_body_bytes = kMaxBodyBytes; files.size() < queries.size();) {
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
      files.push_back(file.is_null()
                          ? std::nullopt
                          : std::optional(StoredFile{get_string(file, "id"), get_string(file, "digest"),
                                                     file.at("has_source").as_bool(),
                                                     file.as_object().contains("has_wall_on_id")}));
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

Result<DocumentDigests> list_loaded_documents(GatewayClient& client, const std::string& load_id) {
  DocumentDigests digests;
  json::object request{{"load", load_id}};
  do {
    const Result<json::object> reply = post_query(client, "/v1/files/list", format_json(request));
    DRIFTLESS_RETURN_IF_ERROR(reply);
    for (const json::value& file : reply->at("files").as_array()) {
      digests.emplace(get_string(file, "id"), get_string(file, "digest"));
    }
    request["cursor"] = reply->at("next_cursor");
  } while (!request.at("cursor").is_null());
  return digests;
}

}  // namespace driftless
