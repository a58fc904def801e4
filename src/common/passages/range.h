// The terms that the bounds of one range condition accept, and those for which they have no answer.
#pragma once

#include <map>
#include <vector>

#include "common/passages/term.h"
#include "common/result.h"

namespace driftless {

// A bound may be a number, a time, or both, as 2024 and 20240301 are. The range has the types that all of its
// bounds have.
class Range {
 public:
  // name is gt, gte, lt or lte. field is for the error message.
  [[nodiscard]] Status apply_bound(std::string_view field, std::string_view name,
                                   const boost::json::value& operand);

  // Both are unsorted, and may hold empty intervals.
  std::vector<TermInterval> list_accepted_terms() const;
  // The values that may be dates, but that cannot be compared with the bounds.
  std::vector<TermInterval> list_undecided_terms() const;

 private:
  std::map<TermType, TermInterval> intervals_{{TermType::kNumber, find_all_terms(TermType::kNumber)},
                                              {TermType::kTime, find_all_terms(TermType::kTime)}};
  bool has_upper_bound_ = false;
  bool has_year_bound_ = false;
  bool has_recent_year_bound_ = false;
};

// Explains why a range cannot decide term, which is one of its undecided terms, and what the user can do.
std::string explain_undecided_term(std::string_view term);

}  // namespace driftless
