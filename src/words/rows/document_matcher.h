// Decides a text expression on whole documents.
//
// A document has a term (see is_document_term) if one of its visible and permitted passages does. AND, OR and
// NOT then combine the terms for each document.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/concurrency/mutex.h"
#include "words/rows/document_rows.h"
#include "words/rows/match_bounds.h"

namespace driftless {

class DocumentMatcher {
 public:
  // Bounds the passages of scope that satisfy term. The result has only permitted rows.
  using TermBounder =
      absl::FunctionRef<Result<MatchBounds>(const proto::TextExpression& term, const ShardRowSet& scope)>;
  // Reads visible candidates of term, and returns the matches among them.
  using TermReader = absl::FunctionRef<Result<std::vector<ShardRow>>(const proto::TextExpression& term,
                                                                     std::vector<ShardRow> candidates)>;

  // expression and the target of run_tasks must outlive it.
  DocumentMatcher(const proto::TextExpression& expression, ShardRows rows, TaskRunner run_tasks)
      : expression_(expression), rows_(rows), run_tasks_(run_tasks), documents_(rows, run_tasks) {}

  // Call it first. The result covers selected_rows, a subset of permitted_rows, and its candidates are the
  // rows of the undecided documents.
  [[nodiscard]] Result<MatchBounds> compute_bounds(const ShardRowSet& selected_rows,
                                                   const ShardRowSet& permitted_rows, TermBounder bound_term);

  // Returns those of the visible candidates whose documents match. Thread-safe.
  [[nodiscard]] Result<std::vector<ShardRow>> read_matches(std::span<const ShardRow> candidates,
                                                           TermReader read_term) const;

 private:
  // lower is a subset of the rows of the matching documents, and upper a superset.
  struct Bounds {
    ShardRowSet lower;
    ShardRowSet upper;
  };
  // What read_matches() needs of a subexpression that the word index has decided, or of a term.
  struct Evidence {
    ShardRowSet matches;     // The rows of the documents that certainly match.
    ShardRowSet candidates;  // The passages to read in the others.
  };
  using Documents = std::vector<const DocumentRuns*>;

  Result<Bounds> bound_expression(const proto::TextExpression& expression, const ShardRowSet& scope,
                                  TermBounder bound_term);
  Result<Bounds> bound_operands(const proto::TextExpression& expression, const ShardRowSet& scope,
                                TermBounder bound_term);
  void erase_evidence(const proto::TextExpression& expression);

  // Both remove the documents that match from `documents`, and return them.
  Result<Documents> extract_matches(const proto::TextExpression& expression, Documents& documents,
                                    TermReader read_term) const;
  static Result<Documents> extract_term_matches(const proto::TextExpression& term, const Evidence& evidence,
                                                Documents& documents, TermReader read_term);

  const proto::TextExpression& expression_;
  ShardRows rows_;
  TaskRunner run_tasks_;
  DocumentRows documents_;
  absl::flat_hash_map<const proto::TextExpression*, Evidence> evidence_;
  size_t unindexed_count_ = 0;
  mutable Mutex mutex_;
  // By the first row of a document's first listed run.
  mutable absl::flat_hash_map<ShardRow, bool> decisions_ GUARDED_BY(mutex_);
};

}  // namespace driftless
