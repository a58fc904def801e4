#include "replica/scan/footprint_collector.h"

#include "proto/storage.pb.h"
#include "replication/batch_compression.h"

namespace driftless {
namespace {

// A digest update has only packed numbers, which are parsed much faster than a write of the same size.
size_t estimate_parsed_bytes(std::string_view payload) {
  constexpr size_t kDigestUpdateSpeedup = 8;
  constexpr char kDigestUpdateTag = proto::LogRecord::kDigestUpdateFieldNumber << 3 | 2;
  return payload.starts_with(kDigestUpdateTag) ? payload.size() / kDigestUpdateSpeedup
                                               : get_expanded_payload_size(payload);
}

}  // namespace

size_t FootprintCollector::compute_candidate_limit(size_t query_count, bool is_saturated) {
  // The test of a pair takes about 0.5 µs. The added query stands for the parsing and the embedding.
  constexpr size_t kMaxPairCount = 512;
  return kMaxPairCount / ((is_saturated ? query_count : 1) + 1);
}

FenceReason FootprintCollector::add_entries(std::span<const LogEntryPointer> entries) {
  size_t payload_bytes = 0;
  for (const LogEntryPointer& entry : entries) {
    payload_bytes += estimate_parsed_bytes(entry->payload());
  }
  if (payload_bytes > free_payload_bytes_) {
    return FenceReason::kLargeEntries;
  }
  // Also for a shard that is fenced after all, because this bounds the parsing on the caller's thread.
  free_payload_bytes_ -= payload_bytes;
  std::vector<FootprintPointer> footprints;
  size_t candidate_count = 0;
  for (const LogEntryPointer& entry : entries) {
    const auto [cached, is_new] = cache_.try_emplace(entry);
    if (is_new) {
      cached->second = EntryFootprint::compute(entry->payload());
    }
    if (!cached->second || cached->second->is_global_in_space(scanned_space_)) {
      return FenceReason::kGlobalEntry;
    }
    candidate_count += cached->second->get_candidates().size();
    if (candidate_count > free_candidate_count_) {
      return FenceReason::kLargeEntries;
    }
    if (cached->second->has_keys()) {
      footprints.push_back(cached->second);
    }
  }
  free_candidate_count_ -= candidate_count;
  footprints_.insert(footprints_.end(), footprints.begin(), footprints.end());
  return FenceReason::kNone;
}

}  // namespace driftless
