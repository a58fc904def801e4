// Finds the positions at which a document may be cut, ranks them, and finds where its clauses start.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "ingest/structured_text.h"

namespace driftless {

// A passage ends at the next clause, or else at the first new paragraph after this size.
inline constexpr size_t kMinParagraphBytes = 200;

// In ascending order of preference.
enum class BoundaryKind : uint8_t {
  kLine,
  kComma,
  kPhrase,
  kSentence,
  kTableRow,
  kParagraph,
  kClause,
};

struct Boundary {
  uint32_t offset = 0;                  // Of the first byte after the cut, which is no white space.
  uint32_t white_space_bytes : 28 = 0;  // Directly before offset.
  BoundaryKind kind : 4 = BoundaryKind::kLine;
};

struct ClauseStart {
  // Of the clause's number, or of the headings that directly precede it.
  uint32_t offset = 0;
  std::string clause;  // Empty where a heading without a number ends the clause before it.
};

// The offsets ascend in both lists.
struct Outline {
  std::vector<Boundary> boundaries;
  std::vector<ClauseStart> clause_starts;
};

Outline find_outline(const StructuredText& document);

}  // namespace driftless
