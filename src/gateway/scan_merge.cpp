#include "gateway/scan_merge.h"

#include <algorithm>
#include <numeric>
#include <tuple>

namespace driftless {
namespace {

size_t compute_sum(const google::protobuf::RepeatedField<uint32_t>& values) {
  return std::accumulate(values.begin(), values.end(), size_t{0});
}

}  // namespace

Status validate_scan_response(const proto::ScanResponse& response, SpaceId space, size_t query_count) {
  if (SpaceId{response.space()} != space) {
    return make_error(ErrorCode::kSpaceMismatch, "scan reply in another space: expected={}, actual={}",
                      format_space_id(space), format_space_id(SpaceId{response.space()}));
  }
  const size_t hit_count = compute_sum(response.hit_counts());
  const auto has_size = [](const auto& field, size_t size) {
    return static_cast<size_t>(field.size()) == size;
  };
  if (!has_size(response.hit_counts(), query_count) || !has_size(response.distances(), hit_count) ||
      !has_size(response.versions(), hit_count) || !has_size(response.id_lengths(), hit_count) ||
      response.ids().size() != compute_sum(response.id_lengths())) {
    return make_error(ErrorCode::kCorruption, "scan reply arrays do not fit query_count={}, hit_count={}",
                      query_count, hit_count);
  }
  return {};
}

ScanMerger::ScanMerger(std::span<const NodeScan> scans) {
  cursors_.reserve(scans.size());
  for (const NodeScan& scan : scans) {
    cursors_.push_back({scan});
  }
}

std::vector<SearchHit> ScanMerger::merge_next_query(uint32_t k) {
  candidates_.clear();
  for (Cursor& cursor : cursors_) {
    const proto::ScanResponse& response = *cursor.scan.response;
    const int end_index = cursor.hit_index + static_cast<int>(response.hit_counts(query_index_));
    for (; cursor.hit_index < end_index; ++cursor.hit_index) {
      const std::string_view id(response.ids().data() + cursor.id_offset,
                                response.id_lengths(cursor.hit_index));
      cursor.id_offset += id.size();
      candidates_.push_back({response.distances(cursor.hit_index), id, &cursor, cursor.hit_index});
    }
  }
  ++query_index_;

  const size_t hit_count = std::min<size_t>(k, candidates_.size());
  std::ranges::partial_sort(candidates_, candidates_.begin() + hit_count, {}, [](const Candidate& candidate) {
    return std::tie(candidate.distance, candidate.id);
  });
  std::vector<SearchHit> hits;
  hits.reserve(hit_count);
  for (const Candidate& candidate : std::span(candidates_).first(hit_count)) {
    const NodeScan& scan = candidate.cursor->scan;
    hits.push_back({.id = std::string(candidate.id),
                    .distance = candidate.distance,
                    .version = scan.response->versions(candidate.hit_index),
                    .node = scan.node});
  }
  return hits;
}

}  // namespace driftless
