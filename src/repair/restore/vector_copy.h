// Repair by copying vectors from a verified replica, which costs less than re-embedding them.
#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "drift/peer_selector.h"
#include "replica/vectors/space_vectors.h"

namespace driftless {

// The receiving side. Thread-safe.
class VectorCopier {
 public:
  // Stores those of a donor's vectors that match the digests of the records, which are pending, claimed and
  // ascending. Returns the versions that are still missing. Blocks on the donor.
  std::vector<Version> copy_vectors(SpaceVectors& vectors, std::span<const PassageRecord> records);

 private:
  PeerSelector donors_;
  std::atomic<TimePoint> next_attempt_time_{};
};

// The donor's side: serves a VectorCopyRequest.
[[nodiscard]] Result<proto::VectorCopyResponse> read_donor_vectors(SpaceVectors& vectors,
                                                                   const proto::VectorCopyRequest& request);

}  // namespace driftless
