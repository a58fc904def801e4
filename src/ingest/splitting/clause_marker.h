// Recognizes the numbers and headings with which clauses start.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace driftless {

// "14.2" is {14, 2}.
using ClauseNumber = std::vector<int>;

struct ClauseMarker {
  ClauseNumber number;  // Empty for "Schedule A" and for a Markdown heading without one.
  int depth = 0;        // Positive, and greater for a subordinate clause.
  // It may be an amount or a cross-reference, unless it continues the numbering.
  bool is_doubtful = false;
  std::string label;  // As the clause is cited: "14.2", "IV", "Schedule A" or "第十二条". It may be empty.
  bool only_resembles_price = false;  // As "1.10 The rent" does. Nothing else makes it doubtful.
};

// Parses the start of text, which ends at the end of its line. Returns nothing for an evident amount, date or
// cross-reference.
std::optional<ClauseMarker> parse_clause_marker(std::string_view text);

// The depth of a clause such as "7" at level 1, or "7.2" at level 2.
int get_clause_depth(size_t level);

// True if a number after text is a cross-reference, as after "under clause".
bool ends_with_reference_word(std::string_view text);

// Follows the clause numbers through a document.
class ClauseSequence {
 public:
  // Returns whether marker starts a clause. If it or its position is doubtful, that takes a number that
  // follows the previous one. Call it for each marker, in the document's order.
  bool accept_marker(const ClauseMarker& marker, bool is_position_doubtful);

  // Whether marker follows an accepted number.
  bool is_next_number(const ClauseMarker& marker) const;

 private:
  // The numbers with one level, and those with more: a numbered list does not end the clauses around it.
  std::array<ClauseNumber, 2> last_accepted_;
  std::array<ClauseNumber, 2> last_rejected_;  // Lets a sequence resume after a gap.
};

}  // namespace driftless
