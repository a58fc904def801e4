// Searches with text conditions, as a sequence of searches over sets of rows.
#pragma once

#include "index/scan_engine.h"
#include "replica/selection/text_selection.h"

namespace driftless {

// Like ScanEngine::submit, but a query's filter_text may have text conditions. Other queries go straight to
// the engine.
void submit_searches(ScanEngine& engine, TextWorkers& workers, const std::vector<SelectedShard>& shards,
                     std::span<const IndexQuery> queries, TimePoint deadline, QueryCallback on_result);

// True if the hits end because they have reached query.max_document_count.
bool has_max_document_count(const IndexQuery& query, const IndexHits& hits);

}  // namespace driftless
