// Bounds the rows that satisfy a text expression, from the word index alone.
#pragma once

#include <absl/functional/function_ref.h>

#include "words/index/word_segment.h"
#include "words/rows/passage_links.h"

namespace driftless {

// Both sets may include rows that are not visible.
struct MatchBounds {
  ShardRowSet matches;     // Each satisfies the expression.
  ShardRowSet candidates;  // The other rows that may satisfy it. Only their texts decide.
  // The rows that no intact segment indexes. At most that many candidates are due to a missing segment.
  size_t unindexed_count = 0;
  // The most texts that deciding all candidates takes, unless each candidate takes its own.
  std::optional<size_t> read_count;
};

// The result covers selected_rows, which links must permit. Afterwards links has each successor on which the
// result for a candidate may depend. segments may lack any range of versions, and may be damaged. Blocks on
// the disk, calls check_deadline between its steps, also from the tasks, and returns any error of that.
[[nodiscard]] Result<MatchBounds> compute_match_bounds(const proto::TextExpression& expression,
                                                       const ShardRows& rows,
                                                       const ShardRowSet& selected_rows,
                                                       const WordSegmentList& segments, PassageLinks& links,
                                                       absl::FunctionRef<Status()> check_deadline,
                                                       TaskRunner run_tasks);

}  // namespace driftless
