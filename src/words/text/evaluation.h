// Decides a text expression on the text of a passage.
#pragma once

#include <absl/functional/function_ref.h>

#include "common/result.h"
#include "proto/words.pb.h"
#include "words/text/token_graph.h"

namespace driftless {

// Appends the next passage of the document to the graph. Returns false if no match may continue there.
using SuccessorReader = absl::FunctionRef<Result<bool>(TokenGraph& graph)>;

// Returns whether the passage with stored_text satisfies expression. It reads successors only while the
// result depends on them. During a long evaluation it calls check_deadline, and returns any error of that.
[[nodiscard]] Result<bool> evaluate_expression(const proto::TextExpression& expression,
                                               std::string_view stored_text, SuccessorReader append_successor,
                                               absl::FunctionRef<Status()> check_deadline);

}  // namespace driftless
