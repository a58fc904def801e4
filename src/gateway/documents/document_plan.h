// Parses the body of POST /v1/documents, and splits its texts into passages.
#pragma once

#include <string>
#include <vector>

#include "gateway/write/bulk_plan.h"

namespace driftless {

struct DocumentLine {
  uint64_t line_number = 0;
  // The line changes the first of these documents that exists, or else the last.
  std::vector<std::string> ids;
  std::string metadata;            // As the line gives it.
  std::vector<std::string> texts;  // Of the passages. Empty for a delete.
};

struct DocumentPlan {
  std::vector<DocumentLine> lines;
  std::vector<LineError> errors;
};

// Fails if more than kMaxInvalidLineCount lines are invalid.
[[nodiscard]] Result<DocumentPlan> plan_documents(std::string_view body, DateOrder date_order);

}  // namespace driftless
