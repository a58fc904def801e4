// What a search asks of the index, and what it gets.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/limits.h"
#include "common/result.h"
#include "common/types.h"
#include "common/value_digest.h"
#include "index/attributes/row_bitmap.h"
#include "index/store/segment_view.h"
#include "query/filter.h"

namespace driftless {

// A position in the order of results: by distance, then by ID as unsigned bytes.
struct ResultPosition {
  uint32_t distance = 0;
  std::string id;
};

struct IndexQuery {
  EncodedVector vector = EncodedVector(sizeof(Code), 0);  // A query's. Zeros are valid in every space.
  uint32_t k = 10;                                        // At least 1.
  // Applied before the top k are chosen. Null accepts all rows.
  std::shared_ptr<const Filter> filter;
  // If set, the search parses it into `filter`, so that a long one delays neither the caller nor other
  // searches.
  std::shared_ptr<const std::string> filter_text;
  const RestrictionSource* restrictions = nullptr;  // For filter_text. It outlives the search.
  // If set, only these rows of the submitted snapshots are searched. It excludes a filter.
  std::shared_ptr<const SegmentRows> accepted_rows;
  // Rows with a greater distance are not returned.
  uint32_t max_distance = std::numeric_limits<uint32_t>::max();
  // Optional, and not with collapse or group_field. The caller may lower it at any time. The result is then
  // exact only up to its last value.
  std::shared_ptr<const std::atomic<uint32_t>> late_max_distance;
  // Only hits after this position are returned, except as described for collapse.
  std::optional<ResultPosition> after;
  // Rows with the same text give one hit, which has the smallest of their IDs. Another shard may hold a
  // smaller ID of the same text, so IDs cannot decide a tie here. The result therefore has all hits at the
  // distance of `after`, which do not count toward k, and all hits that tie with the k-th.
  bool collapse = false;
  // From encode_grouping(), or empty. Rows with the same attributes in this field give one hit: the first in
  // the order of results. Rows without the field count singly. `after` and `collapse` are then ignored.
  std::string group_field;
  // Unless empty, with group_field: the hits are instead the first k / n rows of each of these n groups.
  std::vector<ValueDigest> group_keys;
  // Unless zero, the hits end with the first hit of this many documents. A plain passage counts as one. It is
  // ignored with collapse or group_field.
  uint32_t max_document_count = 0;
  // Set if filter or group_field depends on the schema.
  std::optional<uint64_t> schema_version;
  // Optional. The search ends soon after it becomes true.
  std::shared_ptr<const std::atomic<bool>> is_cancelled;
  // An expensive search fails with kOverloaded at this time, or halfway there if it has yet to run.
  TimePoint refusal_time = TimePoint::max();
  // See SearchRequest::client_timeout.
  std::optional<Duration> client_timeout;
  // See PriorityScheduler.
  bool is_batch = false;

  // The number of hits after which the search usually has a maximum distance.
  uint32_t get_likely_hit_count() const {
    return max_document_count == 0 ? k : std::min(k, max_document_count);
  }

  uint32_t get_max_distance() const {
    return late_max_distance ? std::min(max_distance, late_max_distance->load(std::memory_order_relaxed))
                             : max_distance;
  }
};

struct IndexHit {
  uint32_t distance = 0;
  std::string id;
  Version version = 0;
  ValueDigest text_digest = 0;
  uint32_t copy_count = 1;    // With collapse: the rows with this text that pass the filter.
  ValueDigest group_key = 0;  // With group_field: see combine_attribute_digests().
  RowLocation location;       // It differs between replicas, so comparisons ignore it.

  bool operator==(const IndexHit& other) const {
    return distance == other.distance && id == other.id && version == other.version &&
           text_digest == other.text_digest && copy_count == other.copy_count && group_key == other.group_key;
  }
};

// The hits of one query, ordered by distance and then by ID.
using IndexHits = std::vector<IndexHit>;

using QueryCallback = Callback<void(size_t query_index, Result<IndexHits> hits) const>;

// One entry per query, in the order of submission.
using ScanResult = Result<std::vector<IndexHits>>;

}  // namespace driftless
