#include "gateway/documents/document_plan.h"

#include "gateway/documents/document_splitter.h"

namespace driftless {
namespace {

Result<DocumentLine> parse_document(const InputLine& input, DateOrder date_order) {
  Result<PassageLine> line = parse_passage_line(
      input.text, {.max_text_bytes = kMaxDocumentBytes, .date_order = date_order, .allows_id_list = true});
  DRIFTLESS_RETURN_IF_ERROR(line);
  DocumentLine document{input.number, std::move(line->listed_ids), std::move(line->passage.metadata)};
  if (document.ids.empty()) {
    document.ids.push_back(std::move(line->passage.id));
  }
  if (line->is_delete) {
    return document;
  }
  document.texts = split_document(line->passage.text);
  if (document.texts.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "text must not be blank");
  }
  return document;
}

}  // namespace

Result<DocumentPlan> plan_documents(std::string_view body, DateOrder date_order) {
  std::vector<DocumentLine> lines;
  auto errors = collect_line_errors(body, [&](const InputLine& input) {
    return parse_document(input, date_order).map([&](DocumentLine line) {
      lines.push_back(std::move(line));
    });
  });
  DRIFTLESS_RETURN_IF_ERROR(errors);
  return DocumentPlan{std::move(lines), std::move(*errors)};
}

}  // namespace driftless
