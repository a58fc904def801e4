// Finds the passage that follows another in its document, among the rows of one snapshot.
//
// That is usually the next row. A snapshot has no table of IDs, so other links come from joining two sets of
// rows.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <optional>

#include "words/rows/shard_row_set.h"

namespace driftless {

class PassageLinks {
 public:
  // A link leads only to one of permitted_rows, and only if is_admitted is null or accepts it. That is for a
  // test which is too slow for all rows. It must be thread-safe.
  PassageLinks(ShardRows rows, ShardRowSet permitted_rows,
               std::function<bool(ShardRow)> is_admitted = nullptr)
      : rows_(rows), permitted_rows_(std::move(permitted_rows)), is_admitted_(std::move(is_admitted)) {}

  const ShardRowSet& get_permitted_rows() const { return permitted_rows_; }

  // Visits each pair of visible rows in which one of successors follows one of predecessors.
  void visit_links(const ShardRowSet& predecessors, const ShardRowSet& successors,
                   absl::FunctionRef<void(ShardRow predecessor, ShardRow successor)> visitor);

  // Knows each link that visit_links has visited, and some others. Thread-safe.
  std::optional<ShardRow> find_successor(ShardRow row) const;
  // True if row is visible, and the next row is its visible successor.
  bool is_followed_by_next_row(ShardRow row) const;

 private:
  bool is_admitted(ShardRow row) const { return !is_admitted_ || is_admitted_(row); }

  ShardRows rows_;
  ShardRowSet permitted_rows_;
  std::function<bool(ShardRow)> is_admitted_;
  absl::flat_hash_map<ShardRow, ShardRow> distant_successors_;
};

}  // namespace driftless
