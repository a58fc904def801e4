#include "words/rows/passage_links.h"

#include "common/passages/document_id.h"

namespace driftless {
namespace {

// For each row of probed_rows whose passage index is that of one of hashed_rows plus index_change, in the
// same document, calls visit(hashed_row, probed_row).
void join_rows(const ShardRows& rows, std::span<const ShardRow> hashed_rows,
               std::span<const ShardRow> probed_rows, int index_change,
               absl::FunctionRef<void(ShardRow, ShardRow)> visit) {
  absl::flat_hash_map<std::string, ShardRow> rows_by_neighbor_id(hashed_rows.size());
  for (const ShardRow row : hashed_rows) {
    if (const std::optional<PassageLocation> location = rows.get_id(row).find_location()) {
      rows_by_neighbor_id.emplace(format_passage_id({location->document_id, location->index + index_change}),
                                  row);
    }
  }
  for (const ShardRow row : rows_by_neighbor_id.empty() ? probed_rows.first(0) : probed_rows) {
    const std::string id = rows.get_id(row).format();
    if (const auto entry = rows_by_neighbor_id.find(id); entry != rows_by_neighbor_id.end()) {
      visit(entry->second, row);
    }
  }
}

}  // namespace

void PassageLinks::visit_links(const ShardRowSet& predecessors, const ShardRowSet& successors,
                               absl::FunctionRef<void(ShardRow, ShardRow)> visitor) {
  std::vector<ShardRow> unlinked_successors;
  successors.visit_rows([&](ShardRow row) {
    if (!rows_.get_segment(row).get_sequence().continues_document(ShardRows::get_segment_row(row)) ||
        !permitted_rows_.contains(row)) {
      return;
    }
    if (ShardRows::get_segment_row(row) > 0 && is_followed_by_next_row(row - 1)) {
      if (predecessors.contains(row - 1) && is_admitted(row)) {
        visitor(row - 1, row);
      }
    } else if (rows_.is_visible(row)) {
      unlinked_successors.push_back(row);
    }
  });
  if (unlinked_successors.empty()) {
    return;
  }
  std::vector<ShardRow> unlinked_predecessors;
  predecessors.visit_rows([&](ShardRow row) {
    if (!is_followed_by_next_row(row) && rows_.is_visible(row)) {
      unlinked_predecessors.push_back(row);
    }
  });
  const auto add_link = [&](ShardRow predecessor, ShardRow successor) {
    if (is_admitted(successor)) {
      distant_successors_.emplace(predecessor, successor);
      visitor(predecessor, successor);
    }
  };
  if (unlinked_predecessors.size() <= unlinked_successors.size()) {
    join_rows(rows_, unlinked_predecessors, unlinked_successors, 1, add_link);
  } else {
    join_rows(rows_, unlinked_successors, unlinked_predecessors, -1,
              [&](ShardRow successor, ShardRow predecessor) { add_link(predecessor, successor); });
  }
}

std::optional<ShardRow> PassageLinks::find_successor(ShardRow row) const {
  if (is_followed_by_next_row(row)) {
    return permitted_rows_.contains(row + 1) && is_admitted(row + 1) ? std::optional(row + 1) : std::nullopt;
  }
  const auto link = distant_successors_.find(row);
  return link == distant_successors_.end() ? std::nullopt : std::optional(link->second);
}

bool PassageLinks::is_followed_by_next_row(ShardRow row) const {
  const SegmentView& view = rows_.get_view(row);
  const uint32_t next_row = ShardRows::get_segment_row(row) + 1;
  return is_row_visible(view, next_row) && view.segment->get_sequence().continues_previous_row(next_row) &&
         is_row_visible(view, next_row - 1);
}

}  // namespace driftless
