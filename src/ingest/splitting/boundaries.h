// Finds the positions at which a document may be cut, and ranks them.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "common/passages/stored_text.h"
#include "ingest/splitting/document_splitter.h"

namespace driftless {

// In ascending order of preference.
enum class BoundaryKind : uint8_t {
  kLine,
  kComma,
  kPhrase,
  kSentence,
  kTableRow,
  kSeparatedTableRow,  // After a rule or a blank line, so the row above has no further line.
  kParagraph,
  kClause,
};

struct Boundary {
  uint32_t offset = 0;                  // Of the first byte after the cut, which is no white space.
  uint32_t white_space_bytes : 28 = 0;  // Directly before offset.
  BoundaryKind kind : 4 = BoundaryKind::kLine;
};

// The lines of document end with LF or a form feed. margins are those that are already known. The
// offsets ascend.
std::vector<Boundary> find_boundaries(std::string_view document, SplitRules rules,
                                      std::span<const MarginRange> margins);

}  // namespace driftless
