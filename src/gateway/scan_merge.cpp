#include "gateway/scan_merge.h"

#include <algorithm>
#include <numeric>
#include <tuple>

namespace driftless {
namespace {

bool has_consistent_arrays(const proto::ScanResponse& response, std::span<const ScanPlan> plans) {
  if (std::cmp_not_equal(response.hit_counts_size(), plans.size())) {
    return false;
  }
  int64_t hit_count = 0;
  int64_t collapsed_hit_count = 0;
  for (int index = 0; index < response.hit_counts_size(); ++index) {
    hit_count += response.hit_counts(index);
    collapsed_hit_count += plans[index].request->collapse ? response.hit_counts(index) : 0;
  }
  return response.distances_size() == hit_count && response.versions_size() == hit_count &&
         response.id_lengths_size() == hit_count && response.text_hashes_size() == collapsed_hit_count &&
         response.copy_counts_size() == collapsed_hit_count &&
         response.ids().size() ==
             std::accumulate(response.id_lengths().begin(), response.id_lengths().end(), size_t{0});
}

bool has_consistent_texts(const proto::ScanResponse& response) {
  const auto& counts = response.text_counts();
  return (counts.empty() || std::ranges::equal(counts, response.hit_counts(), std::less_equal())) &&
         response.texts_size() == std::accumulate(counts.begin(), counts.end(), int64_t{0}) &&
         response.metadata_size() == response.texts_size();
}

}  // namespace

Status validate_scan_response(const proto::ScanResponse& response, SpaceId space,
                              std::span<const ScanPlan> plans) {
  if (SpaceId{response.space()} != space) {
    return make_error(ErrorCode::kSpaceMismatch, "scan reply in another space: expected={}, actual={}",
                      format_space_id(space), format_space_id(SpaceId{response.space()}));
  }
  if (!has_consistent_arrays(response, plans) || !has_consistent_texts(response)) {
    return make_error(ErrorCode::kCorruption, "the arrays of a scan reply do not fit its {} queries",
                      plans.size());
  }
  return {};
}

ScanMerger::ScanMerger(std::span<const NodeScan> scans) {
  readers_.reserve(scans.size());
  for (const NodeScan& scan : scans) {
    readers_.push_back({scan});
  }
}

std::optional<ScanMerger::Position> ScanMerger::read_candidates(const ScanPlan& plan) {
  candidates_.clear();
  std::optional<Position> truncation;
  for (Reader& reader : readers_) {
    const proto::ScanResponse& response = *reader.scan.response;
    const uint32_t hit_count = response.hit_counts(query_index_);
    const uint32_t text_count = response.text_counts().empty() ? 0 : response.text_counts(query_index_);
    for (uint32_t rank = 0; rank < hit_count; ++rank, ++reader.hit_index) {
      const std::string_view id(response.ids().data() + reader.id_offset,
                                response.id_lengths(reader.hit_index));
      reader.id_offset += id.size();
      candidates_.push_back({{response.distances(reader.hit_index), id},
                             response.versions(reader.hit_index),
                             reader.scan.node});
      if (rank < text_count) {
        candidates_.back().text = response.texts(reader.text_index);
        candidates_.back().metadata = response.metadata(reader.text_index++);
      }
      if (plan.request->collapse) {
        candidates_.back().text_hash = response.text_hashes(reader.collapsed_hit_index);
        candidates_.back().copy_count = response.copy_counts(reader.collapsed_hit_index++);
      }
    }
    if (hit_count >= plan.node_k && (!truncation || candidates_.back().position < *truncation)) {
      truncation = candidates_.back().position;
    }
  }
  ++query_index_;
  return truncation;
}

// Keeps the first candidate of each text, with the sum of the copy counts, if it lies after the cursor.
void ScanMerger::collapse_candidates(const std::optional<SearchCursor>& cursor) {
  std::ranges::sort(candidates_, {}, [](const Candidate& candidate) {
    return std::tie(candidate.text_hash, candidate.position);
  });
  std::vector<Candidate> groups;
  for (const Candidate& candidate : candidates_) {
    // Copies with different distances stay apart, so that the verification of the winners sees both.
    if (!groups.empty() && groups.back().text_hash == candidate.text_hash &&
        groups.back().position.first == candidate.position.first) {
      groups.back().copy_count += candidate.copy_count;
    } else {
      groups.push_back(candidate);
    }
  }
  if (cursor) {
    std::erase_if(groups, [&](const Candidate& group) {
      return group.position <= Position(cursor->distance, cursor->id);
    });
  }
  candidates_ = std::move(groups);
}

MergedHits ScanMerger::merge_next_query(const ScanPlan& plan) {
  const SearchRequest& request = *plan.request;
  const bool has_too_many_ties = std::ranges::any_of(readers_, [&](const Reader& reader) {
    return std::ranges::count(reader.scan.response->tied_queries(), query_index_) != 0;
  });
  const std::optional<Position> truncation = read_candidates(plan);
  if (has_too_many_ties) {
    return {.is_complete = false, .has_too_many_ties = true};
  }
  if (request.collapse) {
    collapse_candidates(request.cursor);
  }
  const size_t hit_count = std::min<size_t>(request.k, candidates_.size());
  std::ranges::partial_sort(candidates_, candidates_.begin() + hit_count, {}, &Candidate::position);

  if (truncation) {
    // A node that stopped at the distance of the last winner may hold more copies of that winner's text.
    const bool needs_all_ties = request.collapse && readers_.size() > 1;
    if (hit_count < request.k ||
        (needs_all_ties ? truncation->first <= candidates_[hit_count - 1].position.first
                        : *truncation < candidates_[hit_count - 1].position)) {
      return {.is_complete = false};
    }
  }
  MergedHits result;
  result.hits.reserve(hit_count);
  for (const Candidate& candidate : std::span(candidates_).first(hit_count)) {
    result.hits.push_back({.id = std::string(candidate.position.second),
                           .distance = candidate.position.first,
                           .version = candidate.version,
                           .node = candidate.node,
                           .text_hash = candidate.text_hash,
                           .copy_count = candidate.copy_count,
                           .text = std::string(candidate.text),
                           .metadata = std::string(candidate.metadata)});
  }
  return result;
}

}  // namespace driftless
