#include "replica/selection/text_search.h"

#include <absl/container/flat_hash_set.h>

#include <future>

#include "common/passages/document_id.h"
#include "words/text_conditions.h"

namespace driftless {
namespace {

// A probe finds the nearest unread candidates. Each is larger than the one before it, up to a size that does
// not delay the other searches of the engine.
constexpr uint32_t kMinProbeSize = 128;
constexpr uint32_t kProbeGrowthFactor = 4;
constexpr uint32_t kMaxProbeSize = 4096;
// A probe uses the engine's threads, and only one of them.
constexpr size_t kReadsPerProbedRow = 24;
// The first probe is small, and its rows are read only until there are enough matches.
constexpr PickCost kFirstProbeCost{.fixed_read_count = 32, .reads_per_row = 1};
constexpr PickCost kProbeCost{.fixed_read_count = 2048, .reads_per_row = kReadsPerProbedRow};

bool has_text_conditions(const IndexQuery& query) {
  return query.filter_text && driftless::has_text_conditions(*query.filter_text);
}

std::vector<IndexSnapshotPointer> list_snapshots(const std::vector<SelectedShard>& shards) {
  std::vector<IndexSnapshotPointer> snapshots(shards.size());
  std::ranges::transform(shards, snapshots.begin(), &SelectedShard::snapshot);
  return snapshots;
}

IndexQuery make_probe(IndexQuery query) {
  query.k = std::clamp(kProbeGrowthFactor * query.k, kMinProbeSize, kMaxProbeSize);
  query.max_document_count = 0;
  query.collapse = false;
  if (!query.group_field.empty()) {
    query.group_field.clear();
    query.after.reset();
  } else if (query.after) {
    query.after->id.clear();  // A collapsed result has all hits at that distance.
  }
  return query;
}

// True if the hits are the first k matches in the order of a probe. The reply applies max_document_count.
bool is_plain_top_k(const IndexQuery& query) {
  return !query.collapse && query.group_field.empty() && !query.after;
}

// True if no row at min_unread_distance or beyond can change the hits.
bool are_hits_final(const IndexQuery& query, const IndexHits& hits, uint32_t min_unread_distance) {
  const auto counts_toward_k = [&](const IndexHit& hit) {
    return !query.collapse || !query.after || hit.distance != query.after->distance;
  };
  const bool is_full = std::cmp_greater_equal(std::ranges::count_if(hits, counts_toward_k), query.k) ||
                       has_max_document_count(query, hits);
  return is_full && hits.back().distance < min_unread_distance;
}

// Reads the first of rows in growing steps, until match_count of them match. Returns how many it has read.
Result<size_t> read_until_matched(TextSelection& selection, std::span<const RowLocation> rows,
                                  size_t match_count) {
  const size_t initial_match_count = selection.get_read_match_count();
  size_t read_count = 0;
  while (read_count < rows.size() && selection.get_read_match_count() - initial_match_count < match_count) {
    // The further half usually covers the rows that tie with the last hit.
    const size_t step =
        std::min(rows.size() - read_count, std::max(read_count, match_count + match_count / 2 + 1));
    DRIFTLESS_RETURN_IF_ERROR(selection.read_candidates(rows.subspan(read_count, step)));
    read_count += step;
  }
  return read_count;
}

// Reads the candidates from the nearest on, until the matches among them give the final hits. Blocks.
Result<IndexHits> search_matches(ScanEngine& engine, TextWorkers& workers,
                                 const std::vector<SelectedShard>& shards, IndexQuery query,
                                 TimePoint start_time, TimePoint deadline) {
  const std::shared_ptr<const std::string> filter = std::move(query.filter_text);
  Result<TextSelection> selection = TextSelection::create(
      workers, shards, *filter,
      {start_time, std::min(deadline, query.refusal_time), query.is_cancelled, query.client_timeout});
  DRIFTLESS_RETURN_IF_ERROR(selection);
  DRIFTLESS_RETURN_IF_ERROR(selection->check_picks_fit_budget(query.k, kReadsPerProbedRow));
  const auto search_rows = [&](IndexQuery row_query, const SegmentRows& rows) {
    row_query.accepted_rows = std::make_shared<SegmentRows>(rows);
    const auto promise = std::make_shared<std::promise<Result<IndexHits>>>();
    std::future<Result<IndexHits>> hits = promise->get_future();
    engine.submit(list_snapshots(shards), {std::move(row_query)}, deadline,
                  [promise](size_t, Result<IndexHits> result) { promise->set_value(std::move(result)); });
    return hits.get();
  };

  IndexQuery probe = make_probe(query);
  for (bool reads_all = selection->should_read_all(query.k, query.k, kFirstProbeCost); !reads_all;
       probe = make_probe(probe), reads_all = selection->should_read_all(query.k, probe.k, kProbeCost)) {
    const Result<IndexHits> nearest = search_rows(probe, selection->get_candidates());
    DRIFTLESS_RETURN_IF_ERROR(nearest);
    std::vector<RowLocation> rows(nearest->size());
    std::ranges::transform(*nearest, rows.begin(), &IndexHit::location);
    const bool has_earlier_matches = selection->has_matches();
    const Result<size_t> read_count = read_until_matched(*selection, rows, query.k);
    DRIFTLESS_RETURN_IF_ERROR(read_count);
    if (!has_earlier_matches && selection->get_read_match_count() >= query.k && is_plain_top_k(query)) {
      IndexHits hits;
      std::ranges::copy_if(*nearest, std::back_inserter(hits),
                           [&](const IndexHit& hit) { return selection->is_match(hit.location); });
      hits.resize(query.k);
      return hits;
    }
    if (*read_count < rows.size()) {
      Result<IndexHits> hits = search_rows(query, selection->get_matches());
      if (!hits || are_hits_final(query, *hits, (*nearest)[*read_count].distance)) {
        return hits;
      }
      DRIFTLESS_RETURN_IF_ERROR(selection->read_candidates(std::span(rows).subspan(*read_count)));
    }
    Result<IndexHits> hits =
        selection->has_matches() ? search_rows(query, selection->get_matches()) : IndexHits();
    if (!hits || nearest->size() < probe.k || are_hits_final(query, *hits, nearest->back().distance)) {
      return hits;
    }
  }
  DRIFTLESS_RETURN_IF_ERROR(selection->read_all_candidates());
  return selection->has_matches() ? search_rows(query, selection->get_matches()) : IndexHits();
}

}  // namespace

bool has_max_document_count(const IndexQuery& query, const IndexHits& hits) {
  if (query.max_document_count == 0 || query.collapse || !query.group_field.empty()) {
    return false;
  }
  absl::flat_hash_set<std::string_view> documents;
  for (const IndexHit& hit : hits) {
    documents.insert(get_routing_key(hit.id));
  }
  return documents.size() >= query.max_document_count;
}

void submit_searches(ScanEngine& engine, TextWorkers& workers, const std::vector<SelectedShard>& shards,
                     std::span<const IndexQuery> queries, TimePoint deadline, QueryCallback on_result) {
  if (std::ranges::none_of(queries, [](const IndexQuery& query) { return has_text_conditions(query); })) {
    engine.submit(list_snapshots(shards), {queries.begin(), queries.end()}, deadline, std::move(on_result));
    return;
  }
  const auto shared_callback = std::make_shared<const QueryCallback>(std::move(on_result));
  std::vector<IndexQuery> plain_queries;
  std::vector<size_t> plain_indexes;
  for (size_t index = 0; index < queries.size(); ++index) {
    if (!has_text_conditions(queries[index])) {
      plain_queries.push_back(queries[index]);
      plain_indexes.push_back(index);
    } else if (const Status admission = workers.check_admission(); !admission) {
      (*shared_callback)(index, tl::unexpected(admission.error()));
    } else {
      workers.submit_request([&engine, &workers, shards, query = queries[index], start_time = Clock::now(),
                              deadline, shared_callback, index] {
        (*shared_callback)(index, search_matches(engine, workers, shards, query, start_time, deadline));
      });
    }
  }
  if (!plain_queries.empty()) {
    engine.submit(list_snapshots(shards), std::move(plain_queries), deadline,
                  [shared_callback, plain_indexes](size_t index, Result<IndexHits> hits) {
                    (*shared_callback)(plain_indexes[index], std::move(hits));
                  });
  }
}

}  // namespace driftless
