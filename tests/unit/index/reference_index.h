// The simplest possible index, and random inputs, to compare the real one with.
#pragma once

#include <algorithm>
#include <cmath>
#include <map>
#include <ostream>
#include <random>
#include <set>

#include "common/hash.h"
#include "index/attributes/group_key.h"
#include "index/query.h"
#include "index/shard_index.h"

namespace driftless {

inline void PrintTo(const IndexHit& hit, std::ostream* stream) {
  *stream << hit.id << "@" << hit.version << ":" << hit.distance << "x" << hit.copy_count;
}

inline EncodedVector encode_code(const Code& code) {
  return EncodedVector(view_code_bytes(code));
}

struct ReferenceRow {
  RowValues values;
  EncodedVector vector;
  std::vector<FieldAttributes> attributes;
  std::string metadata;
};
using ReferenceIndex = std::map<std::string, ReferenceRow>;

// hits are in the order of results.
inline IndexHits collapse_hits(const IndexHits& hits, const IndexQuery& query) {
  IndexHits groups;
  std::map<ValueDigest, size_t> group_indexes;
  size_t counted_group_count = 0;
  for (const IndexHit& hit : hits) {
    if (counted_group_count >= query.k && hit.distance > groups.back().distance) {
      break;
    }
    if (query.after && hit.distance < query.after->distance) {
      continue;
    }
    if (const auto [entry, inserted] = group_indexes.try_emplace(hit.text_digest, groups.size()); inserted) {
      groups.push_back(hit);
      counted_group_count += query.after && hit.distance == query.after->distance ? 0 : 1;
    } else {
      ++groups[entry->second].copy_count;
    }
  }
  return groups;
}

// hits are in the order of results.
inline IndexHits group_hits(const IndexHits& hits, const ReferenceIndex& rows, const IndexQuery& query) {
  IndexHits groups;
  std::set<std::set<std::string>> seen_values;
  for (IndexHit hit : hits) {
    const std::vector<FieldAttributes>& fields = rows.at(hit.id).attributes;
    if (const auto field = std::ranges::find(fields, query.group_field, &FieldAttributes::field);
        field != fields.end()) {
      std::set<std::string> value_keys;
      AttributeDigests digests;
      for (const std::string& attribute : field->attributes) {
        if (const std::optional<std::string> key = Grouping(query.group_field).make_value_key(attribute)) {
          value_keys.insert(*key);
        }
        digests.push_back(compute_attribute_digest(Grouping(query.group_field), attribute));
      }
      hit.group_key = combine_attribute_digests(digests);
      if (!seen_values.insert(value_keys).second) {
        continue;
      }
    }
    groups.push_back(hit);
  }
  groups.resize(std::min<size_t>(groups.size(), query.k));
  return groups;
}

inline IndexHits search_reference(const ReferenceIndex& rows, const IndexQuery& query,
                                  const SpaceScorerPointer& space = std::make_shared<SpaceScorer>()) {
  QueryScorer scorer = QueryScorer::create(space, query.vector).value();
  IndexHits hits;
  for (const auto& [id, row] : rows) {
    const uint32_t distance = scorer.compute_distance(row.vector);
    if (distance <= query.max_distance && (!query.filter || query.filter->matches(row.attributes))) {
      hits.push_back({distance, id, row.values.version, row.values.text_digest});
    }
  }
  std::ranges::stable_sort(hits, {}, &IndexHit::distance);
  if (!query.group_field.empty()) {
    return group_hits(hits, rows, query);
  }
  if (query.collapse) {
    return collapse_hits(hits, query);
  }
  std::erase_if(hits, [&](const IndexHit& hit) {
    return query.after && std::tie(hit.distance, hit.id) <= std::tie(query.after->distance, query.after->id);
  });
  hits.resize(std::min<size_t>(hits.size(), query.k));
  return hits;
}

// Applies each change to a ShardIndex and to a ReferenceIndex.
struct MirroredIndex {
  explicit MirroredIndex(const ShardIndexOptions& options = {}) : index(SpaceId{1}, options) {}

  // Rows with one vector have the same text if they have the same text_variant.
  void put(const std::string& id, const EncodedVector& vector, const std::string& metadata = "",
           uint64_t text_variant = 0) {
    const RowValues values{++last_version, hash_bytes(vector, text_variant)};
    index.put({id, values, vector, metadata});
    reference[id] = {values, vector, extract_attributes(metadata), metadata};
  }

  void erase(const std::string& id) {
    index.erase(id);
    reference.erase(id);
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

inline EncodedVector generate_uniform_vector(std::mt19937_64& random, int limit = 127) {
  return encode_code(generate_uniform_code(random, limit));
}

inline const EncodedVector kZeroVector = encode_code({});

inline std::shared_ptr<const Filter> make_filter(std::string_view text) {
  return std::make_shared<const Filter>(parse_filter_text(text).value());
}

// Adds random options to vector. The filters are for the fields "part" and "rare".
inline IndexQuery generate_mixed_query(const EncodedVector& vector, const ReferenceIndex& reference,
                                       std::mt19937_64& random,
                                       const SpaceScorerPointer& space = std::make_shared<SpaceScorer>()) {
  const std::vector<std::shared_ptr<const Filter>> filters = {
      nullptr, nullptr, make_filter(R"({"part":{"none_of":0}})"), make_filter(R"({"part":["1", "2"]})"),
      make_filter(R"({"rare":["1"]})")};
  const std::array<uint32_t, 4> hit_counts = {1, 10, 10, 300};
  IndexQuery query{vector, hit_counts[random() % hit_counts.size()], filters[random() % filters.size()]};
  query.collapse = random() % 4 == 0;
  query.group_field = random() % 6 == 0 ? encode_field("rare") : "";
  if (const IndexHits hits = search_reference(reference, query, space); !hits.empty()) {
    const IndexHit& hit = hits[random() % hits.size()];
    if (random() % 4 == 0) {
      query.after = ResultPosition{hit.distance, hit.id};
    } else if (random() % 4 == 0) {
      query.max_distance = hit.distance;
    }
  }
  return query;
}

}  // namespace driftless
