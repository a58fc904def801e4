#include "replica/selection/text_matcher.h"

#include "common/metrics.h"
#include "index/selection.h"
#include "replica/selection/stored_passages.h"
#include "words/text/evaluation.h"

namespace driftless {

void TextRequest::defer_restriction() {
  // The error for an undecided value would name a hidden passage.
  if (!std::ranges::all_of(filter.conditions, [](const Condition& condition) {
        return condition.undecided_intervals.empty();
      })) {
    return;
  }
  const auto is_restriction = [](const Condition& condition) { return condition.restriction != nullptr; };
  std::ranges::copy_if(filter.conditions, std::back_inserter(deferred_wall.conditions), is_restriction);
  std::erase_if(filter.conditions, is_restriction);
  if (wall) {
    std::erase_if(wall->conditions, is_restriction);
  }
}

Result<MatchBounds> TextMatcher::compute_bounds() {
  Result<ShardRowSet> selected_rows = select_shard_rows(request_.filter);
  DRIFTLESS_RETURN_IF_ERROR(selected_rows);
  Result<ShardRowSet> permitted_rows = request_.wall ? select_shard_rows(*request_.wall) : selected_rows;
  DRIFTLESS_RETURN_IF_ERROR(permitted_rows);
  const bool has_deferred_wall = !request_.deferred_wall.conditions.empty();
  links_ = std::make_unique<PassageLinks>(
      rows_, std::move(*permitted_rows),
      has_deferred_wall ? std::bind_front(&TextMatcher::is_admitted, this) : std::function<bool(ShardRow)>());
  const proto::TextExpression& expression = request_.conditions.expression();
  if (!request_.conditions.has_document_scope()) {
    return bound_passages(expression, *selected_rows);
  }
  // A hidden passage that the filter accepts must not cause reads in its document.
  MatchBounds selection{std::move(*selected_rows)};
  DRIFTLESS_RETURN_IF_ERROR(request_.wall ? apply_deferred_wall(selection) : Status());
  Result<MatchBounds> bounds = document_matcher_.emplace(expression, rows_, run_tasks_)
                                   .compute_bounds(selection.matches, links_->get_permitted_rows(),
                                                   std::bind_front(&TextMatcher::bound_passages, this));
  DRIFTLESS_RETURN_IF_ERROR(bounds ? apply_deferred_wall(*bounds) : Status());
  return bounds;
}

Result<MatchBounds> TextMatcher::bound_passages(const proto::TextExpression& expression,
                                                const ShardRowSet& scope) {
  Result<MatchBounds> bounds = compute_match_bounds(
      expression, rows_, scope, *data_->store->acquire_word_segments(), *links_,
      [&] { return request_.budget.check_deadline(); }, run_tasks_);
  DRIFTLESS_RETURN_IF_ERROR(bounds ? apply_deferred_wall(*bounds) : Status());
  return bounds;
}

bool TextMatcher::is_admitted(ShardRow row) const {
  WorkCost cost{};
  return rows_.get_view(row).attributes->matches_filter(request_.deferred_wall,
                                                        ShardRows::get_segment_row(row), cost);
}

Status TextMatcher::apply_deferred_wall(MatchBounds& bounds) {
  if (request_.deferred_wall.conditions.empty()) {
    return {};
  }
  // Beyond this many rows in a segment, evaluating its tables is faster.
  constexpr size_t kMaxTestedRowCount = 512;
  if (!admitted_rows_) {
    if (bounds.matches.count_rows() + bounds.candidates.count_rows() <=
        kMaxTestedRowCount * rows_.get_views().size()) {
      bounds.matches = bounds.matches.filter_rows(std::bind_front(&TextMatcher::is_admitted, this));
      bounds.candidates = bounds.candidates.filter_rows(std::bind_front(&TextMatcher::is_admitted, this));
      return {};
    }
    Result<ShardRowSet> admitted_rows = select_shard_rows(request_.deferred_wall);
    DRIFTLESS_RETURN_IF_ERROR(admitted_rows);
    admitted_rows_ = std::move(*admitted_rows);
  }
  bounds.matches = intersect_rows(bounds.matches, *admitted_rows_);
  bounds.candidates = intersect_rows(bounds.candidates, *admitted_rows_);
  return {};
}

Result<ShardRowSet> TextMatcher::select_shard_rows(const Filter& filter) const {
  if (filter.conditions.empty()) {
    ShardRowSetBuilder all_rows(rows_);
    for (size_t index = 0; const SegmentView& view : rows_.get_views()) {
      const ShardRow begin = ShardRows::make_row(index++, 0);
      all_rows.insert_range(begin, begin + view.row_count);
    }
    return all_rows.take_rows();
  }
  return select_rows(snapshot_, filter, request_.budget.deadline).map([&](const SegmentRows& rows) {
    return ShardRowSet(rows_.join_segments(rows));
  });
}

Result<std::vector<ShardRow>> TextMatcher::read_matches(std::vector<ShardRow> candidates) const {
  return document_matcher_
             ? document_matcher_->read_matches(candidates, std::bind_front(&TextMatcher::read_passages, this))
             : read_passages(request_.conditions.expression(), std::move(candidates));
}

Result<std::vector<ShardRow>> TextMatcher::read_passages(const proto::TextExpression& expression,
                                                         std::vector<ShardRow> candidates) const {
  static prometheus::Counter& read_counter =
      get_counter("text_condition_reads_total", "Texts that were read to evaluate text conditions");
  read_counter.Increment(static_cast<double>(candidates.size()));
  const auto get_version = std::bind_front(&ShardRows::get_version, &rows_);
  const auto check_deadline = [&] { return request_.budget.check_deadline(); };
  DRIFTLESS_RETURN_IF_ERROR(check_deadline());
  std::ranges::sort(candidates, {}, get_version);
  std::vector<Version> versions(candidates.size());
  std::ranges::transform(candidates, versions.begin(), get_version);
  std::vector<ShardRow> matches;
  // The visitor may not read their successors.
  std::vector<std::pair<ShardRow, std::string>> undecided_passages;
  Status status;
  const auto evaluate_passage = [&](size_t index, const proto::StoredPassage& passage) {
    bool needs_successor = false;
    const auto check_successor = [&](TokenGraph& /*graph*/) -> Result<bool> {
      needs_successor = links_->find_successor(candidates[index]).has_value();
      return false;
    };
    const Result<bool> is_match = status.and_then(check_deadline).and_then([&] {
      return evaluate_expression(expression, passage.text(), check_successor, check_deadline);
    });
    if (!is_match) {
      status = tl::unexpected(is_match.error());
    } else if (needs_successor) {
      undecided_passages.emplace_back(candidates[index], passage.text());
    } else if (*is_match) {
      matches.push_back(candidates[index]);
    }
  };
  DRIFTLESS_RETURN_IF_ERROR(visit_stored_passages(*data_->store, versions, evaluate_passage));
  DRIFTLESS_RETURN_IF_ERROR(status);
  for (const auto& [row, text] : undecided_passages) {
    const Result<bool> is_match = evaluate_with_successors(expression, row, text);
    DRIFTLESS_RETURN_IF_ERROR(is_match);
    if (*is_match) {
      matches.push_back(row);
    }
  }
  return matches;
}

Result<bool> TextMatcher::evaluate_with_successors(const proto::TextExpression& expression, ShardRow row,
                                                   std::string_view stored_text) const {
  const auto check_deadline = [&] { return request_.budget.check_deadline(); };
  const auto append_successor = [&](TokenGraph& graph) -> Result<bool> {
    const std::optional<ShardRow> successor = links_->find_successor(row);
    if (!successor) {
      return false;
    }
    row = *successor;
    DRIFTLESS_RETURN_IF_ERROR(check_deadline());
    return visit_stored_passages(*data_->store, std::array{rows_.get_version(row)},
                                 [&](size_t /*index*/, const proto::StoredPassage& passage) {
                                   graph.append_passage(passage.text());
                                 })
        .map([] { return true; });
  };
  return evaluate_expression(expression, stored_text, append_successor, check_deadline);
}

}  // namespace driftless
