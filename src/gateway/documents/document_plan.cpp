#include "gateway/documents/document_plan.h"

#include "common/json.h"
#include "common/passages/stored_text.h"
#include "gateway/documents/document_lock.h"
#include "gateway/documents/splitting/released_splitter.h"
#include "gateway/write/content_digest.h"
#include "ingest/splitting/document_splitter.h"

namespace driftless {
namespace {

// Bounds how long other writers of the group's documents wait.
constexpr size_t kFullGroupBytes = size_t{8} << 20;

Result<PassageLine> parse_document_line(std::string_view text, const DateOrderRules& date_order) {
  Result<PassageLine> line = parse_passage_line(
      text, {.max_text_bytes = kMaxDocumentBytes, .date_order = date_order, .allows_id_list = true});
  if (line && !line->is_delete && line->split_texts.empty() &&
      is_blank(remove_byte_order_mark(line->passage.text))) {
    return make_error(ErrorCode::kInvalidArgument, "text must not be blank");
  }
  return line;
}

}  // namespace

Result<DocumentPlan> plan_documents(std::string_view body, const DateOrderRules& date_order) {
  std::vector<DocumentGroup> groups;
  uint64_t line_index = 0;
  size_t group_bytes = 0;
  auto errors = collect_line_errors(body, [&](const InputLine& input) {
    // Invalid lines count too, so that a repeated request has the same groups in any release.
    if (groups.empty() || line_index - groups.back().first_line_index == kMaxLockedDocumentCount ||
        group_bytes >= kFullGroupBytes) {
      groups.push_back({input.text, input.number, line_index});
      group_bytes = 0;
    }
    groups.back().text = {groups.back().text.begin(), input.text.end()};
    ++line_index;
    group_bytes += canonicalize_json(input.text).size();
    return parse_document_line(input.text, date_order).map([](const PassageLine&) {});
  });
  DRIFTLESS_RETURN_IF_ERROR(errors);
  return DocumentPlan{std::move(groups), std::move(*errors)};
}

std::string compute_plan_digest(const DocumentPlan& plan, const DateOrderRules& date_order) {
  std::string digest;
  for (const DocumentGroup& group : plan.groups) {
    std::ignore = visit_buffer_lines(group.text, [&](const InputLine& input) {
      const std::string effect = describe_date_order_effect(date_order, [&](const DateOrderRules& rules) {
        return parse_document_line(input.text, rules).map([](const PassageLine& line) {
          return line.passage.metadata;
        });
      });
      extend_digest(digest, canonicalize_json(input.text) + effect);
      return Status();
    });
  }
  return digest;
}

std::vector<DocumentLine> parse_document_group(const DocumentGroup& group, const DateOrderRules& date_order) {
  std::vector<DocumentLine> lines;
  uint64_t next_line_index = group.first_line_index;
  std::ignore = visit_buffer_lines(group.text, [&](const InputLine& input) {
    const uint64_t line_index = next_line_index++;
    if (Result<PassageLine> line = parse_document_line(input.text, date_order)) {
      if (line->listed_ids.empty()) {
        line->listed_ids.push_back(std::move(line->passage.id));
      }
      lines.push_back({group.first_line_number + input.number - 1, line_index, std::move(line->listed_ids),
                       std::move(line->possible_duplicates), std::move(line->passage.metadata),
                       line->split_texts.empty() ? split_document_for_storage(line->passage.text)
                                                 : std::move(line->split_texts)});
      if (!lines.back().possible_duplicates.empty()) {
        lines.back().released_texts.push_back(split_document_as_released(line->passage.text));
        lines.back().released_texts.push_back(
            split_document(line->passage.text, SplitRules::kRelease183e2a3));
        std::erase_if(lines.back().released_texts, [&](const std::vector<std::string>& texts) {
          return std::ranges::equal(texts, lines.back().texts, {}, {}, remove_margins);
        });
      }
    }
    return Status();
  });
  return lines;
}

}  // namespace driftless
