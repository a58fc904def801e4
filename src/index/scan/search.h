// The state of one query in progress that every retriever shares.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "index/scan/hit_collector.h"
#include "index/scan/search_scope.h"

namespace driftless {

struct ScanWorkspace;

// Fails for the component -128, which the kernels cannot negate.
[[nodiscard]] Status check_query_code(const Code& code);

struct Search : RowScorer {
  // Returns the search of the snapshots' retriever. They must have one space, and scope must outlive it. If
  // the query is malformed, the search ends with an error.
  static std::unique_ptr<Search> create(IndexQuery query, const SearchScope& scope);

  Search(IndexQuery index_query, const SearchScope& scope);

  // Neither method may overlap a step of the same search, and neither may be called once it has an error.
  virtual bool needs_step() const = 0;
  // Works until cost reaches about max_cost, or needs_step() is false.
  virtual void run_step(WorkCost& cost, WorkCost max_cost, ScanWorkspace& workspace) = 0;

  bool has_max_distance() const { return query.get_max_distance() != std::numeric_limits<uint32_t>::max(); }

  // Sets `filter` if the query restricts the rows, or `error` if its filter is invalid.
  void prepare_filter(WorkCost& cost);

  // Loads the IDs of the first rows if the collector is about to compare their documents.
  void prefetch_ids(std::span<const SearchRow> rows) const;

  IndexQuery query;
  // See SearchScope.
  const std::vector<IndexSnapshotPointer>& snapshots;
  const std::vector<const SegmentView*>& segments;
  const std::vector<SearchLayout>& layouts;
  std::vector<SearchRow> first_uncovered_rows;
  const size_t foreign_row_count;
  const size_t row_count;  // Including deleted and foreign rows.

  // These are thread-safe.
  HitCollector collector;
  std::optional<RowFilter> filter;

  // Set if it may be ended early for its limit so far, and so gains nothing from a long preparation.
  bool is_bounded = false;
  std::optional<Error> error;  // Only the constructor or a step sets it.
  // The work of the current step that any query would need, and that therefore makes no search expensive.
  WorkCost exempt_cost{};
};

}  // namespace driftless
