// Predicts what each line of POST /v1/documents/check would do if it were written alone. Has no I/O.
#pragma once

#include "gateway/documents/document_change.h"

namespace driftless {

struct LineCheck {
  Status status;
  // Of an accepted line: the stored document that it changes, if any, and whether that would lose a text.
  std::optional<std::string> amended_id;
  bool removes_text = false;
  // Of a refused line: the stored documents that it may copy outside their walls, and that the caller may see
  // entirely.
  std::vector<std::string> copied_ids;
};

// The arguments are as for apply_document_line.
LineCheck check_line(const DocumentLine& line, std::span<const std::string> ids,
                     std::span<const DocumentChange> changes, const CopyTable& copy_table,
                     const DocumentRules& rules);

// Returns an element of the reply's `lines`.
boost::json::object format_line_check(uint64_t line_number, const LineCheck& check);

}  // namespace driftless
