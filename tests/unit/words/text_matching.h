// Evaluates conditions on texts, without an index.
#pragma once

#include <string>
#include <vector>

#include "words/text/evaluation.h"
#include "words/text/phrase.h"

namespace driftless {

// Whether the first of the successive passages satisfies expression.
inline bool satisfies_expression(const std::vector<std::string>& passages,
                                 const proto::TextExpression& expression) {
  size_t passage_count = 1;
  const auto append_successor = [&](TokenGraph& graph) -> Result<bool> {
    if (passage_count == passages.size()) {
      return false;
    }
    graph.append_passage(passages[passage_count++]);
    return true;
  };
  return evaluate_expression(expression, passages.front(), append_successor, [] { return Status(); }).value();
}

inline bool has_phrase(std::string_view stored_text, std::string_view phrase) {
  proto::TextExpression expression;
  *expression.mutable_phrase() = tokenize_phrase(phrase);
  return satisfies_expression({std::string(stored_text)}, expression);
}

}  // namespace driftless
