#include "cli/passages/document_adoption.h"

#include "cli/client/client_options.h"
#include "cli/passages/stored_files.h"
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

}  // namespace

void adopt_document(GatewayClient& client, const HttpHeaders& headers, const std::string& id,
                    std::span<const std::string> stored_texts, const json::object& metadata) {
  json::array passages = read_stored_passages(client, id).value_or(json::array());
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
