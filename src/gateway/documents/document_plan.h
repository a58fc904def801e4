// Parses the body of POST /v1/documents, and splits its texts into passages.
#pragma once

#include <string>
#include <vector>

#include "gateway/documents/document_decision.h"
#include "gateway/write/bulk_plan.h"

namespace driftless {

// Consecutive lines of the body, which share a request record on each shard and are parsed together.
struct DocumentGroup {
  std::string_view text;
  uint64_t first_line_number = 0;
  std::string request_id;
};

// A retry has the same groups and request IDs, on any gateway. Fails if more than kMaxInvalidLineCount lines
// are invalid.
[[nodiscard]] Result<std::vector<DocumentGroup>> plan_documents(std::string_view body,
                                                                const WriteOrigin& origin);

// A line's position in the result is its DocumentLine::line_index.
std::vector<InputLine> list_group_lines(const DocumentGroup& group);

[[nodiscard]] Result<DocumentLine> parse_document_line(std::string_view text, uint32_t line_index,
                                                       const DateOrderRules& date_order);

}  // namespace driftless
