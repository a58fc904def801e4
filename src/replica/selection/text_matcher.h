// Evaluates the text conditions of one request on one shard.
#pragma once

#include "query/filter.h"
#include "replica/replica_data.h"
#include "replica/selection/text_budget.h"
#include "words/rows/document_matcher.h"
#include "words/text_conditions.h"

namespace driftless {

struct TextRequest {
  TextConditions conditions;
  Filter filter;               // It includes the wall, apart from deferred_wall.
  std::optional<Filter> wall;  // Absent if it equals filter.
  TextBudget budget;
  // Tested only on the rows that the word index leaves, because it is slow on all.
  Filter deferred_wall;

  // Moves the restriction from filter and wall to deferred_wall.
  void defer_restriction();
};

// The target of run_tasks, request and snapshot must outlive it. Its methods block on the disk.
class TextMatcher {
 public:
  TextMatcher(TaskRunner run_tasks, const TextRequest& request, const IndexSnapshot& snapshot,
              ReplicaDataPointer data)
      : run_tasks_(run_tasks),
        request_(request),
        snapshot_(snapshot),
        rows_(snapshot),
        data_(std::move(data)) {}

  const ShardRows& get_rows() const { return rows_; }

  // Call it first. The result covers the rows that the filter accepts.
  [[nodiscard]] Result<MatchBounds> compute_bounds();
  // Reads the texts that decide these visible candidates, and returns the matches among them. Thread-safe.
  [[nodiscard]] Result<std::vector<ShardRow>> read_matches(std::vector<ShardRow> candidates) const;

 private:
  Result<ShardRowSet> select_shard_rows(const Filter& filter) const;
  bool is_admitted(ShardRow row) const;
  [[nodiscard]] Status apply_deferred_wall(MatchBounds& bounds);
  Result<MatchBounds> bound_passages(const proto::TextExpression& expression, const ShardRowSet& scope);
  Result<std::vector<ShardRow>> read_passages(const proto::TextExpression& expression,
                                              std::vector<ShardRow> candidates) const;
  Result<bool> evaluate_with_successors(const proto::TextExpression& expression, ShardRow row,
                                        std::string_view stored_text) const;

  TaskRunner run_tasks_;
  const TextRequest& request_;
  const IndexSnapshot& snapshot_;
  ShardRows rows_;
  ReplicaDataPointer data_;
  std::unique_ptr<PassageLinks> links_;
  std::optional<ShardRowSet> admitted_rows_;  // By the deferred wall, once it has been evaluated on all rows.
  std::optional<DocumentMatcher> document_matcher_;
};

}  // namespace driftless
