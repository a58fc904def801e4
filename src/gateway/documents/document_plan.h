// Turns the body of POST /v1/documents into passages.
#pragma once

#include <string>
#include <vector>

#include "gateway/write/bulk_plan.h"

namespace driftless {

// The metadata field that names a passage's document.
inline constexpr std::string_view kDocumentField = "document";

struct SplitDocument {
  uint64_t line_number = 0;
  std::string id;
  std::string metadata;            // Of each passage.
  std::vector<std::string> texts;  // Empty for a delete.

  std::string get_passage_id(size_t index) const { return fmt::format("{}#{}", id, index); }
};

struct PassageLocation {
  std::string_view document_id;
  size_t index = 0;
};

// The inverse of SplitDocument::get_passage_id. document_id is empty if passage_id has another form.
PassageLocation parse_passage_id(std::string_view passage_id);

// Returns a filter for the passages of these documents. It also accepts IDs that differ only in Unicode form,
// and other passages that have the field.
std::string make_document_filter(const boost::json::array& document_ids);
inline constexpr size_t kMaxDocumentsPerFilter = 500;

struct DocumentPlan {
  std::vector<SplitDocument> documents;
  std::vector<LineError> errors;
};

// Every passage of a planned document is within the limits and the caller's wall. Fails if more than
// kMaxInvalidLineCount lines are invalid.
[[nodiscard]] Result<DocumentPlan> plan_documents(std::string_view body, const WriteOrigin& origin);

}  // namespace driftless
