#include "gateway/documents/document_plan.h"

#include <charconv>

#include "common/json.h"
#include "gateway/documents/document_splitter.h"

namespace driftless {
namespace {

Result<std::string> add_document_field(const Passage& document) {
  boost::json::value metadata = parse_json(document.metadata.empty() ? "{}" : document.metadata).value();
  const boost::json::value& value = metadata.as_object().emplace(kDocumentField, document.id).first->value();
  if (value.is_string() ? value.get_string() != document.id : format_json(value) != document.id) {
    return make_error(ErrorCode::kInvalidArgument,
                      "metadata.document is {}, but that field holds the document's id: rename it",
                      abbreviate_json(value));
  }
  std::string text = format_json(metadata);
  if (text.size() > kMaxMetadataBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "metadata has {} bytes with the field document, the limit is {}", text.size(),
                      kMaxMetadataBytes);
  }
  return text;
}

Result<SplitDocument> parse_document(const InputLine& input, const Filter& mandatory_filter,
                                     DateOrder date_order) {
  const Result<PassageLine> line =
      parse_passage_line(input.text, {.max_text_bytes = kMaxDocumentBytes, .date_order = date_order});
  DRIFTLESS_RETURN_IF_ERROR(line);
  SplitDocument document{input.number, line->passage.id};
  if (line->is_delete) {
    return document;
  }
  Result<std::string> metadata = add_document_field(line->passage);
  DRIFTLESS_RETURN_IF_ERROR(metadata);
  DRIFTLESS_RETURN_IF_ERROR(check_metadata_visible(*metadata, mandatory_filter));
  document.metadata = std::move(*metadata);
  document.texts = split_document(line->passage.text);
  if (document.texts.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "text must not be blank");
  }
  if (const size_t id_bytes = document.get_passage_id(document.texts.size() - 1).size();
      id_bytes > kMaxIdBytes) {
    return make_error(ErrorCode::kInvalidArgument, "id has {} bytes with the suffix #{}, the limit is {}",
                      id_bytes, document.texts.size() - 1, kMaxIdBytes);
  }
  return document;
}

}  // namespace

PassageLocation parse_passage_id(std::string_view passage_id) {
  const size_t separator = passage_id.rfind('#');
  const std::string_view digits = passage_id.substr(separator + 1);
  PassageLocation location{passage_id.substr(0, separator)};
  std::from_chars(digits.begin(), digits.end(), location.index);
  return separator != std::string_view::npos && digits == std::to_string(location.index) ? location
                                                                                         : PassageLocation();
}

std::string make_document_filter(const boost::json::array& document_ids) {
  return fmt::format(R"({{"{}":{}}})", kDocumentField, format_json(document_ids));
}

Result<DocumentPlan> plan_documents(std::string_view body, const WriteOrigin& origin) {
  const Result<Filter> mandatory_filter = parse_filter_text(origin.caller.mandatory_filter);
  DRIFTLESS_RETURN_IF_ERROR(mandatory_filter);
  std::vector<SplitDocument> documents;
  auto errors = collect_line_errors(body, [&](const InputLine& input) {
    return parse_document(input, *mandatory_filter, origin.date_order).map([&](SplitDocument document) {
      documents.push_back(std::move(document));
    });
  });
  DRIFTLESS_RETURN_IF_ERROR(errors);
  return DocumentPlan{std::move(documents), std::move(*errors)};
}

}  // namespace driftless
