#include "gateway/documents/document_plan.h"

#include "common/json.h"
#include "common/passages/document_id.h"
#include "gateway/write/request_identity.h"
#include "ingest/splitting/document_splitter.h"
#include "schema/document_source.h"

namespace driftless {
namespace {

// It decides the request IDs: gateways with different values would apply a retry twice.
constexpr size_t kGroupLineCount = 4096;

PassageSyntax make_document_syntax(const DateOrderRules& date_order) {
  return {.max_text_bytes = kMaxDocumentBytes, .date_order = date_order, .allows_id_list = true};
}

Result<PassageLine> parse_unsplit_line(std::string_view text, const DateOrderRules& date_order) {
  Result<PassageLine> line = parse_passage_line(text, make_document_syntax(date_order));
  if (line && !line->is_delete && line->split_texts.empty() &&
      is_blank(remove_byte_order_mark(line->passage.text))) {
    return make_error(ErrorCode::kInvalidArgument, "text must not be blank");
  }
  return line;
}

}  // namespace

Result<std::vector<DocumentGroup>> plan_documents(std::string_view body, const WriteOrigin& origin) {
  std::vector<DocumentGroup> groups;
  RequestIdentity identity(origin, "documents");
  size_t line_count = 0;
  DRIFTLESS_RETURN_IF_ERROR(visit_buffer_lines(body, [&](const InputLine& input) {
    if (line_count++ % kGroupLineCount == 0) {
      groups.push_back({input.text, input.number});
    }
    groups.back().text = {groups.back().text.begin(), input.text.end()};
    identity.add_line(input.text, make_document_syntax(origin.date_order));
    return Status();
  }));
  if (line_count > kMaxInvalidLineCount) {
    DRIFTLESS_RETURN_IF_ERROR(collect_line_errors(body, [&](const InputLine& input) {
      return parse_unsplit_line(input.text, origin.date_order).map([](const PassageLine&) {});
    }));
  }
  for (size_t index = 0; index < groups.size(); ++index) {
    groups[index].request_id = identity.compute_request_id(index);
  }
  return groups;
}

std::vector<InputLine> list_group_lines(const DocumentGroup& group) {
  std::vector<InputLine> lines;
  std::ignore = visit_buffer_lines(group.text, [&](const InputLine& input) {
    lines.push_back({group.first_line_number + input.number - 1, input.text});
    return Status();
  });
  return lines;
}

Result<DocumentLine> parse_document_line(std::string_view text, uint32_t line_index,
                                         const DateOrderRules& date_order) {
  Result<PassageLine> parsed = parse_unsplit_line(text, date_order);
  DRIFTLESS_RETURN_IF_ERROR(parsed);
  DocumentLine line{.line_index = line_index,
                    .has_id_list = !parsed->listed_ids.empty(),
                    .ids = std::move(parsed->listed_ids),
                    .metadata = std::move(parsed->passage.metadata),
                    .texts = std::move(parsed->split_texts)};
  if (!line.has_id_list) {
    line.ids.push_back(std::move(parsed->passage.id));
  }
  if (!parsed->amendment.empty()) {
    Result<LineAmendment> amendment = parse_line_amendment(parsed->amendment);
    DRIFTLESS_RETURN_IF_ERROR(amendment);
    line.amendment = std::move(*amendment);
  }
  if (parsed->is_delete) {
    const Result<boost::json::value> fields = parse_json(text);
    DRIFTLESS_RETURN_IF_ERROR(fields);
    if (const boost::json::value* hash = fields->as_object().if_contains(kMetadataHashField)) {
      if (!hash->is_string()) {
        return make_error(ErrorCode::kInvalidArgument, "{} must be a string, got {}", kMetadataHashField,
                          abbreviate_json(*hash));
      }
      line.amendment.metadata_hash = std::string(hash->get_string());
    }
  } else if (line.texts.empty()) {
    line.texts = split_document_for_storage(parsed->passage.text);
    if (line.texts.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "text must not be blank");
    }
  }
  if (line.texts.size() > kMaxDocumentPassageCount) {
    return make_error(ErrorCode::kInvalidArgument, "the document has {} passages, the limit is {}: divide it",
                      line.texts.size(), kMaxDocumentPassageCount);
  }
  return line;
}

}  // namespace driftless
