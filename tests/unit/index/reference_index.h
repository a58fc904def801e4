// The simplest possible index, and random inputs, to compare the real one with.
#pragma once

#include <algorithm>
#include <cmath>
#include <map>
#include <ostream>
#include <random>

#include "index/query.h"
#include "index/shard_index.h"

namespace driftless {

inline void PrintTo(const IndexHit& hit, std::ostream* stream) {
  *stream << hit.id << "@" << hit.version << ":" << hit.distance;
}

struct ReferenceRow {
  RowValues values;
  std::vector<Term> terms;
};
using ReferenceIndex = std::map<std::string, ReferenceRow>;

inline IndexHits search_reference(const ReferenceIndex& rows, const IndexQuery& query) {
  IndexHits hits;
  for (const auto& [id, row] : rows) {
    const uint32_t distance = compute_distance(query.code, row.values.code);
    if (distance <= query.max_distance && (!query.filter || query.filter->matches(row.terms))) {
      hits.push_back({distance, id, row.values.version, row.values.text_hash});
    }
  }
  std::ranges::stable_sort(hits, {}, &IndexHit::distance);
  hits.resize(std::min<size_t>(hits.size(), query.k));
  return hits;
}

// Applies each change to a ShardIndex and to a ReferenceIndex.
struct MirroredIndex {
  explicit MirroredIndex(const ShardIndexOptions& options = {}) : index(SpaceId{1}, options) {}

  void put(const std::string& id, const Code& code, const std::string& metadata = "") {
    const RowValues values{++last_version, std::hash<std::string_view>()(view_code_bytes(code)), code};
    index.put({id, values, metadata});
    reference[id] = {values, extract_terms(metadata)};
  }

  void finish_maintenance() {
    index.publish();
    while (index.run_maintenance_step()) {
    }
  }

  ShardIndex index;
  ReferenceIndex reference;
  Version last_version = 0;
};

// Every component is uniform in [-limit, limit].
inline Code generate_uniform_code(std::mt19937_64& random, int limit = 127) {
  Code code;
  std::ranges::generate(code, [&] { return std::uniform_int_distribution<int>(-limit, limit)(random); });
  return code;
}

inline std::shared_ptr<const Filter> make_filter(std::vector<Condition> conditions) {
  return std::make_shared<const Filter>(Filter{std::move(conditions)});
}

}  // namespace driftless
