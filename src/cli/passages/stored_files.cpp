#include "cli/passages/stored_files.h"

#include "cli/client/client_options.h"
#include "common/json.h"
#include "common/passages/document_hash.h"
#include "common/passages/document_id.h"
#include "common/passages/layout_json.h"
#include "common/passages/stored_text.h"
#include "common/text.h"
#include "gateway/documents/line_amendment.h"

namespace driftless {
namespace {

namespace json = boost::json;

// Within the default body limit of common proxies.
constexpr size_t kMaxFileRequestBytes = size_t{900} << 10;
constexpr size_t kValuesPerMatch = 1000;

Result<json::array> read_passage_pages(GatewayClient& client, const std::string& id) {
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

json::array select_text_members(json::array passages) {
  for (json::value& passage : passages) {
    json::object stored = std::exchange(passage.as_object(), {});
    for (const char* name : {"text", "page", "clause", "layout"}) {
      if (json::value* value = stored.if_contains(name)) {
        passage.as_object()[name] = std::move(*value);
      }
    }
  }
  return passages;
}

}  // namespace

Result<json::object> StoredFileReader::post_query(const char* target, const std::string& body) {
  Result<json::object> reply = retry_transient_errors([&] {
    return client_.request_json({"POST", target, body, headers_});
  });
  if (!reply && reply.error().code == ErrorCode::kInvalidArgument) {
    return make_error(ErrorCode::kInvalidArgument, "{}; if the gateway runs an earlier release, upgrade it",
                      reply.error().message);
  }
  if (const json::value* fields = reply ? reply->if_contains("wall_fields") : nullptr) {
    wall_fields_ = fields->is_null() ? WallFields() : json::value_to<WallFields::value_type>(*fields);
  }
  return reply;
}

Status StoredFileReader::list_documents(json::object request, bool is_source) {
  request["details"] = true;
  do {
    const Result<json::object> reply = post_query("/v1/files/list", format_json(request));
    DRIFTLESS_RETURN_IF_ERROR(reply);
    for (const json::value& element : reply->at("files").as_array()) {
      add_listed_document(element.as_object(), may_remove_walls_, files_).is_in_source |= is_source;
    }
    request["cursor"] = reply->at("next_cursor");
  } while (!request.at("cursor").is_null());
  return {};
}

Status StoredFileReader::list_source(const std::string& load_id, bool lists_only_later_walls) {
  json::object request{{"load", load_id}};
  if (!may_remove_walls_) {
    request["later_walls"] = lists_only_later_walls ? "only" : "check";
  }
  return list_documents(std::move(request), /*is_source=*/true);
}

Status StoredFileReader::list_matches(std::string_view field, std::span<const std::string> values,
                                      bool lists_only_later_walls) {
  while (!values.empty()) {
    const std::span part = values.first(std::min(values.size(), kValuesPerMatch));
    values = values.subspan(part.size());
    json::object request;
    request["match"].emplace_object()[field] = json::array(part.begin(), part.end());
    if (lists_only_later_walls) {
      request["later_walls"] = "only";
    }
    DRIFTLESS_RETURN_IF_ERROR(list_documents(std::move(request), /*is_source=*/false));
  }
  return {};
}

Result<std::vector<bool>> StoredFileReader::find_documents(std::span<const FileQuery> queries) {
  std::vector<bool> are_hidden;
  for (size_t max_body_bytes = kMaxFileRequestBytes; are_hidden.size() < queries.size();) {
    std::string body = R"({"details":true,"files":[)";
    const size_t first_index = are_hidden.size();
    size_t end_index = first_index;
    for (; end_index < queries.size() && (end_index == first_index || body.size() < max_body_bytes);
         ++end_index) {
      body += end_index == first_index ? "" : ",";
      append_json(
          body,
          json::object{{"source", queries[end_index].source},
                       {"ids", json::array(queries[end_index].ids.begin(), queries[end_index].ids.end())}});
    }
    const Result<json::object> reply = post_query("/v1/files/find", body += "]}");
    if (!reply && reply.error().code == ErrorCode::kTooLarge && end_index > first_index + 1) {
      max_body_bytes /= 2;
      continue;
    }
    DRIFTLESS_RETURN_IF_ERROR(reply);
    for (size_t index = 0; are_hidden.size() < end_index; ++index) {
      const json::value& file = reply->at("files").at(index);
      are_hidden.push_back(!file.is_null() && file.at("id").is_null());
    }
    for (const json::value& element : reply->at("documents").as_array()) {
      add_listed_document(element.as_object(), may_remove_walls_, files_);
    }
  }
  return are_hidden;
}

void StoredFileReader::add_results(StoredFileReader other) {
  wall_fields_ = std::move(other.wall_fields_);
  files_.merge(other.files_);
  for (auto& [id, file] : other.files_) {
    files_.at(id).documents.merge(file.documents);
  }
}

Result<json::array> read_stored_passages(GatewayClient& client, const std::string& id) {
  return read_passage_pages(client, id).map(select_text_members);
}

Result<std::vector<std::string>> read_stored_texts(GatewayClient& client, const ListedDocument& document) {
  const Result<json::array> passages = read_passage_pages(client, document.id);
  if (!passages && passages.error().code != ErrorCode::kNotFound) {
    return tl::unexpected(passages.error());
  }
  if (passages && !passages->empty()) {
    Result<std::vector<std::string>> texts = parse_passages_member(select_text_members(*passages));
    DRIFTLESS_RETURN_IF_ERROR(texts);
    // Deletes of passages may have left gaps between their indexes.
    uint64_t text_hash = 0;
    for (size_t index = 0; index < texts->size(); ++index) {
      const std::optional<PassageLocation> location =
          parse_passage_id(passages->at(index).at("id").as_string());
      text_hash +=
          hash_passage_value(location.value().index, compute_value_digest(remove_margins((*texts)[index])));
    }
    if (format_text_hash(text_hash) == document.text_hash) {
      return texts;
    }
  }
  return make_error(ErrorCode::kPreconditionFailed, "the text of {} has changed since it was listed",
                    document.id);
}

}  // namespace driftless
