#include "cli/passages/document_adoption.h"

#include "cli/client/client_options.h"
#include "common/json.h"
#include "common/passages/stored_text.h"
#include "common/text.h"

namespace driftless {
namespace {

namespace json = boost::json;

void append_visible_characters(std::string& output, std::string_view text) {
  while (!text.empty()) {
    const char* begin = text.data();
    consume_code_point(text);
    if (const std::string_view character(begin, text.data()); !is_blank(character)) {
      output += character;
    }
  }
}

// Returns them in the form of a line's member "passages".
Result<json::array> read_passages(GatewayClient& client, const std::string& id) {
  json::array passages;
  for (json::value start_index = 0; !start_index.is_null();) {
    const HttpRequest request{
        .target = fmt::format("/v1/document?id={}&start={}", encode_percent(id), format_json(start_index))};
    const Result<json::object> page = retry_transient_errors([&] { return client.request_json(request); });
    DRIFTLESS_RETURN_IF_ERROR(page);
    for (const json::value& stored : page->at("passages").as_array()) {
      json::object& passage = passages.emplace_back(json::object()).as_object();
      for (const char* name : {"text", "page", "clause", "layout"}) {
        if (const json::value* value = stored.as_object().if_contains(name)) {
          passage[name] = *value;
        }
      }
    }
    start_index = page->at("next_start");
  }
  return passages;
}

}  // namespace

void adopt_document(GatewayClient& client, const HttpHeaders& headers, const std::string& id,
                    std::span<const std::string> stored_texts, const json::object& metadata) {
  json::array passages = read_passages(client, id).value_or(json::array());
  std::string document_characters;
  for (const json::value& passage : passages) {
    append_visible_characters(document_characters, passage.at("text").as_string());
  }
  std::string file_characters;
  for (const std::string& text : stored_texts) {
    append_visible_characters(file_characters, remove_margins(text));
  }
  if (document_characters == file_characters) {
    const json::object line{
        {"id", json::array{id, id}}, {"passages", std::move(passages)}, {"metadata", metadata}};
    std::ignore = send_write(client, {"POST", "/v1/documents", format_json(line), headers});
  }
}

}  // namespace driftless
