// Exchanges codes between the replicas of a shard, which costs less than embedding them on each.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "common/concurrency/mutex.h"
#include "replica/vectors/space_vectors.h"

namespace driftless {

// The receiving side. Thread-safe.
class VectorCopier {
 public:
  // Stores those of the peers' vectors that match the digests of the records, which are pending, ascending
  // and in one claimed chunk. Removes their records. Blocks on the peers.
  void copy_vectors(SpaceVectors& vectors, std::vector<PassageRecord>& records);

 private:
  struct Donor {
    TimePoint next_attempt_time;  // After a failed call.
    // After a reply without codes, the donor is asked only for chunks in which it ranks before this replica.
    TimePoint next_speculation_time;
  };

  bool should_ask_donor(const std::string& address, bool ranks_before_self);
  void record_reply(const std::string& address, const Result<proto::VectorCopyResponse>& response);

  Mutex mutex_;
  absl::flat_hash_map<std::string, Donor> donors_ GUARDED_BY(mutex_);
};

// The donor's side: serves a VectorCopyRequest.
[[nodiscard]] Result<proto::VectorCopyResponse> read_donor_vectors(SpaceVectors& vectors,
                                                                   const proto::VectorCopyRequest& request);

}  // namespace driftless
