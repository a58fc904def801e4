#include "replica/selection/text_matcher.h"

#include "index/selection.h"
#include "replica/selection/stored_passages.h"
#include "words/text/evaluation.h"

namespace driftless {

Result<MatchBounds> TextMatcher::compute_bounds() {
  const Result<RowBitmap> selected_rows = select_shard_rows(request_.filter);
  DRIFTLESS_RETURN_IF_ERROR(selected_rows);
  Result<RowBitmap> permitted_rows = request_.wall ? select_shard_rows(*request_.wall) : selected_rows;
  DRIFTLESS_RETURN_IF_ERROR(permitted_rows);
  links_ = std::make_unique<PassageLinks>(rows_, std::move(*permitted_rows));
  return compute_match_bounds(request_.conditions.expression(), rows_, *selected_rows,
                              *data_->store->acquire_word_segments(), *links_,
                              [&] { return request_.budget.check_deadline(); });
}

Result<RowBitmap> TextMatcher::select_shard_rows(const Filter& filter) const {
  return select_rows(snapshot_, filter, request_.budget.deadline).map([&](const SegmentRows& rows) {
    return rows_.join_segments(rows);
  });
}

Result<std::vector<ShardRow>> TextMatcher::read_matches(std::vector<ShardRow> candidates) const {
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
      return evaluate_expression(request_.conditions.expression(), passage.text(), check_successor,
                                 check_deadline);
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
    const Result<bool> is_match = evaluate_with_successors(row, text);
    DRIFTLESS_RETURN_IF_ERROR(is_match);
    if (*is_match) {
      matches.push_back(row);
    }
  }
  return matches;
}

Result<bool> TextMatcher::evaluate_with_successors(ShardRow row, std::string_view stored_text) const {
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
  return evaluate_expression(request_.conditions.expression(), stored_text, append_successor, check_deadline);
}

}  // namespace driftless
