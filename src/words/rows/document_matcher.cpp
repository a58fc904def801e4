#include "words/rows/document_matcher.h"

#include <absl/container/node_hash_map.h>

#include "words/text_conditions.h"

namespace driftless {
namespace {

const auto& get_operands(const proto::TextExpression& expression) {
  return (expression.has_conjunction() ? expression.conjunction() : expression.disjunction()).operands();
}

// Returns up to max_count of the document's rows that are in `rows`, after the first skipped_count.
std::vector<ShardRow> list_rows(const DocumentRuns& document, const ShardRowSet& rows, size_t skipped_count,
                                size_t max_count) {
  std::vector<ShardRow> listed_rows;
  for (size_t count = 0; const DocumentRun run : document) {
    for (ShardRow row = run.begin; (row = rows.find_first_row(row, run.end)) < run.end; ++row) {
      if (++count > skipped_count + max_count) {
        return listed_rows;
      }
      if (count > skipped_count) {
        listed_rows.push_back(row);
      }
    }
  }
  return listed_rows;
}

bool has_any_row(const DocumentRuns& document, const ShardRowSet& rows) {
  return std::ranges::any_of(
      document, [&](DocumentRun run) { return rows.find_first_row(run.begin, run.end) < run.end; });
}

}  // namespace

Result<MatchBounds> DocumentMatcher::compute_bounds(const ShardRowSet& selected_rows,
                                                    const ShardRowSet& permitted_rows,
                                                    TermBounder bound_term) {
  const ShardRowSet scope =
      selected_rows.count_rows() == permitted_rows.count_rows()
          ? permitted_rows
          : intersect_rows(documents_.expand_rows(selected_rows, run_tasks_), permitted_rows);
  Result<Bounds> bounds = bound_expression(expression_, scope, bound_term);
  DRIFTLESS_RETURN_IF_ERROR(bounds);
  const ShardRowSet undecided_rows = subtract_rows(bounds->upper, bounds->lower);
  size_t read_count = 0;
  for (const auto& [expression, evidence] : evidence_) {
    read_count += intersect_rows(evidence.candidates, undecided_rows).count_rows();
  }
  return MatchBounds{intersect_rows(bounds->lower, selected_rows),
                     intersect_rows(undecided_rows, selected_rows), unindexed_count_, read_count};
}

// Both sets of the result have all or none of each document's visible rows in scope.
Result<DocumentMatcher::Bounds> DocumentMatcher::bound_expression(const proto::TextExpression& expression,
                                                                  const ShardRowSet& scope,
                                                                  TermBounder bound_term) {
  if (!is_document_term(expression)) {
    return bound_operands(expression, scope, bound_term).map([&](Bounds bounds) {
      if (bounds.lower.count_rows() == bounds.upper.count_rows()) {
        erase_evidence(expression);
        evidence_[&expression] = {bounds.lower};
      }
      return bounds;
    });
  }
  Result<MatchBounds> passages = bound_term(expression, scope);
  DRIFTLESS_RETURN_IF_ERROR(passages);
  unindexed_count_ += passages->unindexed_count;
  const ShardRowSet lower = intersect_rows(documents_.expand_rows(passages->matches, run_tasks_), scope);
  const ShardRowSet candidates = subtract_rows(passages->candidates, lower).filter_rows([&](ShardRow row) {
    return rows_.is_visible(row);
  });
  evidence_[&expression] = {lower, candidates};
  return Bounds{lower,
                unite_rows(intersect_rows(documents_.expand_rows(candidates, run_tasks_), scope), lower)};
}

Result<DocumentMatcher::Bounds> DocumentMatcher::bound_operands(const proto::TextExpression& expression,
                                                                const ShardRowSet& scope,
                                                                TermBounder bound_term) {
  if (expression.has_negation()) {
    return bound_expression(expression.negation(), scope, bound_term).map([&](const Bounds& bounds) {
      return Bounds{subtract_rows(scope, bounds.upper), subtract_rows(scope, bounds.lower)};
    });
  }
  const bool is_conjunction = expression.has_conjunction();
  Bounds bounds = is_conjunction ? Bounds{scope, scope} : Bounds();
  for (const proto::TextExpression& operand : get_operands(expression)) {
    Result<Bounds> operand_bounds =
        bound_expression(operand, is_conjunction ? bounds.upper : scope, bound_term);
    DRIFTLESS_RETURN_IF_ERROR(operand_bounds);
    const auto combine_rows = is_conjunction ? intersect_rows : unite_rows;
    bounds = {combine_rows(operand_bounds->lower, bounds.lower),
              combine_rows(operand_bounds->upper, bounds.upper)};
  }
  return bounds;
}

void DocumentMatcher::erase_evidence(const proto::TextExpression& expression) {
  evidence_.erase(&expression);
  if (expression.has_negation()) {
    erase_evidence(expression.negation());
  }
  std::ranges::for_each(get_operands(expression), std::bind_front(&DocumentMatcher::erase_evidence, this));
}

Result<std::vector<ShardRow>> DocumentMatcher::read_matches(std::span<const ShardRow> candidates,
                                                            TermReader read_term) const {
  absl::node_hash_map<ShardRow, DocumentRuns> documents;
  std::vector<ShardRow> keys;
  for (DocumentRun run; const ShardRow row : candidates) {
    if (row < run.begin || row >= run.end) {
      DocumentRuns runs = documents_.list_runs(row);
      run = runs.size() == 1 ? runs.front() : DocumentRun();
      keys.push_back(runs.front().begin);
      documents.try_emplace(keys.back(), std::move(runs));
    } else {
      keys.push_back(keys.back());
    }
  }
  Documents undecided_documents;
  {
    const MutexLock lock(mutex_);
    for (const auto& [key, runs] : documents) {
      if (!decisions_.contains(key)) {
        undecided_documents.push_back(&runs);
      }
    }
  }
  const Result<Documents> matching_documents = extract_matches(expression_, undecided_documents, read_term);
  DRIFTLESS_RETURN_IF_ERROR(matching_documents);
  const MutexLock lock(mutex_);
  for (const DocumentRuns* runs : undecided_documents) {
    decisions_[runs->front().begin] = false;
  }
  for (const DocumentRuns* runs : *matching_documents) {
    decisions_[runs->front().begin] = true;
  }
  std::vector<ShardRow> matches;
  for (size_t index = 0; index < candidates.size(); ++index) {
    if (decisions_.at(keys[index])) {
      matches.push_back(candidates[index]);
    }
  }
  return matches;
}

Result<DocumentMatcher::Documents> DocumentMatcher::extract_matches(const proto::TextExpression& expression,
                                                                    Documents& documents,
                                                                    TermReader read_term) const {
  if (const auto evidence = evidence_.find(&expression); evidence != evidence_.end()) {
    return extract_term_matches(expression, evidence->second, documents, read_term);
  }
  if (expression.has_negation()) {
    return extract_matches(expression.negation(), documents, read_term)
        .map([&](Documents rejected_documents) {
          return std::exchange(documents, std::move(rejected_documents));
        });
  }
  const bool is_conjunction = expression.has_conjunction();
  Documents matches = is_conjunction ? std::exchange(documents, {}) : Documents();
  for (const proto::TextExpression& operand : get_operands(expression)) {
    Result<Documents> operand_matches =
        extract_matches(operand, is_conjunction ? matches : documents, read_term);
    DRIFTLESS_RETURN_IF_ERROR(operand_matches);
    if (is_conjunction) {
      std::ranges::copy(std::exchange(matches, std::move(*operand_matches)), std::back_inserter(documents));
    } else {
      std::ranges::copy(*operand_matches, std::back_inserter(matches));
    }
  }
  return matches;
}

Result<DocumentMatcher::Documents> DocumentMatcher::extract_term_matches(const proto::TextExpression& term,
                                                                         const Evidence& evidence,
                                                                         Documents& documents,
                                                                         TermReader read_term) {
  Documents matches;
  Documents undecided_documents;
  for (const DocumentRuns* document : std::exchange(documents, {})) {
    (has_any_row(*document, evidence.matches) ? matches : undecided_documents).push_back(document);
  }
  // One match decides a document, so each round reads one more of its candidates than all rounds before.
  for (size_t read_count = 0; !undecided_documents.empty(); read_count = 2 * read_count + 1) {
    std::vector<std::vector<ShardRow>> rows_by_document;
    std::vector<ShardRow> rows;
    for (const DocumentRuns* document : undecided_documents) {
      rows_by_document.push_back(list_rows(*document, evidence.candidates, read_count, read_count + 1));
      std::ranges::copy(rows_by_document.back(), std::back_inserter(rows));
    }
    Result<std::vector<ShardRow>> matching_rows = read_term(term, std::move(rows));
    DRIFTLESS_RETURN_IF_ERROR(matching_rows);
    std::ranges::sort(*matching_rows);
    const auto is_match = [&](ShardRow row) { return std::ranges::binary_search(*matching_rows, row); };
    for (size_t index = 0; const DocumentRuns* document : std::exchange(undecided_documents, {})) {
      const std::vector<ShardRow>& read_rows = rows_by_document[index++];
      Documents& others = read_rows.size() <= read_count ? documents : undecided_documents;
      (std::ranges::any_of(read_rows, is_match) ? matches : others).push_back(document);
    }
  }
  return matches;
}

}  // namespace driftless
