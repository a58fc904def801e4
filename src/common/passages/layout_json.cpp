#include "common/passages/layout_json.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/json.h"
#include "common/limits.h"
#include "common/passages/stored_text.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr std::string_view kLayoutField = "layout";
constexpr std::string_view kPageField = "page";
constexpr std::string_view kClauseField = "clause";
constexpr std::string_view kMarginsField = "margin_offsets";

// Being an object, it cannot be meant as metadata.
bool is_layout_object(const json::value& value) {
  return is_json_object(value) && !value.get_object().empty() &&
         std::ranges::all_of(value.get_object(), [](const json::key_value_pair& member) {
           const std::string_view name = member.key();
           return name == kPageField || name == kClauseField || name == kMarginsField;
         });
}

Result<std::vector<MarginRange>> parse_margin_offsets(const json::value& value, size_t text_bytes) {
  std::vector<MarginRange> margins;
  const std::span<const json::value> offsets = view_elements(value);
  int64_t previous_offset = 0;
  for (size_t index = 0; index < offsets.size(); ++index) {
    const int64_t* offset = offsets[index].if_int64();
    if (offset == nullptr || *offset <= previous_offset || std::cmp_greater_equal(*offset, text_bytes) ||
        offsets.size() % 2 != 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "layout.margin_offsets is {}: expected pairs of ascending byte offsets from 1 to {}",
                        abbreviate_json(value), text_bytes - 1);
    }
    (index % 2 == 0 ? margins.emplace_back().begin : margins.back().end) = static_cast<uint32_t>(*offset);
    previous_offset = *offset;
  }
  return margins;
}

Status parse_page_and_clause(const json::object& object, PassageLayout& layout) {
  if (const json::value* page = object.if_contains(kPageField); page != nullptr && !page->is_null()) {
    if (!page->is_int64() || page->get_int64() < 1 || page->get_int64() > kMaxPageNumber) {
      return make_error(ErrorCode::kInvalidArgument, "page is {}, expected an integer from 1 to {}",
                        abbreviate_json(*page), kMaxPageNumber);
    }
    layout.page = static_cast<uint32_t>(page->get_int64());
  }
  if (const json::value* clause = object.if_contains(kClauseField); clause != nullptr && !clause->is_null()) {
    if (!clause->is_string() || clause->get_string().size() > kMaxClauseBytes) {
      return make_error(ErrorCode::kInvalidArgument, "clause is {}, expected a string of at most {} bytes",
                        abbreviate_json(*clause), kMaxClauseBytes);
    }
    layout.clause = clause->get_string();
  }
  return {};
}

// Adds the size of the passage's text to text_bytes.
Result<std::string> parse_document_passage(const json::value& passage, size_t& text_bytes) {
  if (passage.is_string()) {
    return parse_document_passage(json::object{{"text", passage}}, text_bytes);
  }
  const json::value* text = is_json_object(passage) ? passage.get_object().if_contains("text") : nullptr;
  if (text == nullptr || !text->is_string() || is_blank(text->get_string())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected a text that is not blank, or an object with one, got {}",
                      abbreviate_json(passage));
  }
  for (const auto& [name, value] : passage.get_object()) {
    if (name != "text" && !is_layout_member(name, value, LayoutSyntax::kTopLevel)) {
      return make_error(ErrorCode::kInvalidArgument, "unknown field \"{}\", expected text, page or clause",
                        abbreviate_text(name, 80));
    }
  }
  std::string stored_text(text->get_string());
  text_bytes += stored_text.size();
  DRIFTLESS_RETURN_IF_ERROR(append_parsed_layout(stored_text, passage.get_object(), LayoutSyntax::kTopLevel));
  return stored_text;
}

}  // namespace

void append_text_members(std::string& output, std::string_view stored_text, LayoutSyntax syntax) {
  const std::string_view text = remove_margins(stored_text);
  output += R"("text":)";
  append_json_string(output, text);
  if (text.size() == stored_text.size()) {
    return;
  }
  const PassageLayout layout = decode_layout(stored_text);
  std::string nested_members;  // Each follows a comma.
  std::string& members = syntax == LayoutSyntax::kNested ? nested_members : output;
  if (layout.page != 0) {
    members.append(R"(,"page":)").append(fmt::format_int(layout.page).c_str());
  }
  if (!layout.clause.empty()) {
    append_json_string(members.append(R"(,"clause":)"), layout.clause);
  }
  for (const MarginRange& margin : layout.margins) {
    nested_members +=
        fmt::format("{}{},{}{}", &margin == layout.margins.data() ? R"(,"margin_offsets":[)" : ",",
                    margin.begin, margin.end, &margin == &layout.margins.back() ? "]" : "");
  }
  if (!nested_members.empty()) {
    output.append(R"(,"layout":{)").append(nested_members, 1).push_back('}');
  }
}

bool is_layout_member(std::string_view name, const json::value& value, LayoutSyntax syntax) {
  return name == kLayoutField
             ? is_layout_object(value)
             : syntax == LayoutSyntax::kTopLevel && (name == kPageField || name == kClauseField);
}

Status append_parsed_layout(std::string& text, const json::object& object, LayoutSyntax syntax) {
  PassageLayout layout;
  if (const json::value* nested = object.if_contains(kLayoutField); nested && is_layout_object(*nested)) {
    DRIFTLESS_RETURN_IF_ERROR(parse_page_and_clause(nested->get_object(), layout));
    if (const json::value* offsets = nested->get_object().if_contains(kMarginsField)) {
      auto margins = parse_margin_offsets(*offsets, text.size());
      DRIFTLESS_RETURN_IF_ERROR(margins);
      layout.margins = std::move(*margins);
    }
  }
  if (syntax == LayoutSyntax::kTopLevel) {
    DRIFTLESS_RETURN_IF_ERROR(parse_page_and_clause(object, layout));
  }
  append_layout(text, layout);
  if (text.size() > kMaxTextBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "text and its layout take {} bytes, the limit is {} (64 KiB)", text.size(),
                      kMaxTextBytes);
  }
  return {};
}

void append_passages_member(std::string& output, std::span<const std::string> stored_texts) {
  output += R"("passages":[)";
  for (const std::string& stored_text : stored_texts) {
    output += &stored_text == stored_texts.data() ? "{" : ",{";
    append_text_members(output, stored_text, LayoutSyntax::kTopLevel);
    output += '}';
  }
  output += ']';
}

Result<std::vector<std::string>> parse_passages_member(const json::value& passages) {
  if (!passages.is_array() || passages.get_array().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "passages must be a list of at least one passage, got {}",
                      abbreviate_json(passages));
  }
  std::vector<std::string> stored_texts;
  size_t text_bytes = 0;
  for (const json::value& passage : passages.get_array()) {
    Result<std::string> stored_text = parse_document_passage(passage, text_bytes);
    if (!stored_text) {
      return make_error(ErrorCode::kInvalidArgument, "passages[{}]: {}", stored_texts.size(),
                        stored_text.error().message);
    }
    stored_texts.push_back(std::move(*stored_text));
  }
  if (text_bytes > kMaxDocumentBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the texts of passages have {} bytes, the limit is {} (16 MiB)", text_bytes,
                      kMaxDocumentBytes);
  }
  return stored_texts;
}

}  // namespace driftless
