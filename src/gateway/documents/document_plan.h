// Parses the body of POST /v1/documents, and splits its texts into passages.
#pragma once

#include <string>
#include <vector>

#include "common/value_digest.h"
#include "gateway/write/bulk_plan.h"

namespace driftless {

// The passages into which one release splits a text.
struct SplitDigests {
  std::vector<ValueDigest> digests;  // Distinct.
  size_t text_count = 0;
};

struct DocumentLine {
  uint64_t line_number = 0;
  uint64_t line_index = 0;  // Among the lines of the request that are not blank, so the same in a repetition.
  // The line changes the one that has its source, or else the first that exists, or else the last.
  std::vector<std::string> ids;
  std::vector<std::string> possible_duplicates;  // As in PassageLine.
  std::string metadata;                          // As the line gives it.
  std::vector<std::string> texts;                // Of the passages, as stored. Empty for a delete.
  // Set by find_stored_copies: the digests of texts and then of released_texts, and the best stored matches.
  std::vector<SplitDigests> splits;
  std::vector<std::string> copy_ids;
  // The texts under each earlier release's splitter, if the line has possible_duplicates. find_stored_copies
  // clears it.
  std::vector<std::vector<std::string>> released_texts;
};

// Consecutive lines of the body, which are written under one lock.
struct DocumentGroup {
  std::string_view text;
  uint64_t first_line_number = 0;
  uint64_t first_line_index = 0;  // As in DocumentLine.
};

struct DocumentPlan {
  std::vector<DocumentGroup> groups;
  std::vector<LineError> errors;
};

// Validates the lines, and keeps none of them, so that a request holds only one group in its parsed form.
// Fails if more than kMaxInvalidLineCount lines are invalid.
[[nodiscard]] Result<DocumentPlan> plan_documents(std::string_view body, const DateOrderRules& date_order);

// Returns the same digest for plans whose lines have equal JSON values, and whose date orders have the same
// effect on them. Such plans have the same groups.
std::string compute_plan_digest(const DocumentPlan& plan, const DateOrderRules& date_order);

// Returns the group's valid lines.
std::vector<DocumentLine> parse_document_group(const DocumentGroup& group, const DateOrderRules& date_order);

}  // namespace driftless
