// Gathers the footprints of the shards that a scan does not fence, within a budget.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "replica/scan/entry_footprint.h"
#include "replication/unstable_suffix.h"

namespace driftless {

// A footprint is computed when the first scan meets its entry, so writes without searches pay nothing. The
// key is the entry and not its position, at which a new primary may log another one. Clear it periodically.
using FootprintCache = absl::flat_hash_map<LogEntryPointer, FootprintPointer>;

class FootprintCollector {
 public:
  // Returns the number of candidates whose tests against query_count queries cost about as much as a fence.
  // A fence saves processor time and adds a round trip, so only a saturated node takes it early.
  static size_t compute_candidate_limit(size_t query_count, bool is_saturated);

  FootprintCollector(FootprintCache& cache, SpaceId scanned_space, size_t max_candidate_count)
      : cache_(cache), scanned_space_(scanned_space), free_candidate_count_(max_candidate_count) {}

  // Adds all of one shard's entries and returns kNone, or adds none.
  [[nodiscard]] FenceReason add_entries(std::span<const LogEntryPointer> entries);
  std::vector<FootprintPointer> take_footprints() { return std::move(footprints_); }

 private:
  static constexpr size_t kMaxPayloadBytes = size_t{512} << 10;

  FootprintCache& cache_;
  const SpaceId scanned_space_;
  size_t free_candidate_count_;
  size_t free_payload_bytes_ = kMaxPayloadBytes;
  std::vector<FootprintPointer> footprints_;
};

}  // namespace driftless
