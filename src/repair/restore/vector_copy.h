// Exchanges codes between the replicas of a shard, which costs less than embedding them on each.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <future>
#include <vector>

#include "common/concurrency/mutex.h"
#include "replica/vectors/space_vectors.h"

namespace driftless {

// What a replica knows about the peers that it copies from. Thread-safe.
class DonorTable {
 public:
  bool should_ask_donor(const std::string& address, bool ranks_before_self);
  void record_reply(const std::string& address, const Result<proto::VectorCopyResponse>& response);

 private:
  struct Donor {
    TimePoint next_attempt_time;  // After a failed call.
    // After a reply without codes, the donor is asked only for chunks in which it ranks before this replica.
    TimePoint next_speculation_time;
  };

  Mutex mutex_;
  absl::flat_hash_map<std::string, Donor> donors_ GUARDED_BY(mutex_);
};

// The receiving side, for the pending records of one claimed chunk. Not thread-safe.
class VectorCopy {
 public:
  // Sends the first request, if a donor is worth asking. The records ascend.
  VectorCopy(SpaceVectors& vectors, DonorTable& donors, std::vector<PassageRecord> records);

  bool has_open_request() const { return reply_.valid(); }
  // These two require an open request.
  bool has_reply() const;
  // Blocks until the reply, stores the vectors that match their digests, and may ask the next donor.
  void receive_reply();
  // Returns the records that no donor has supplied.
  std::span<const PassageRecord> get_missing_records() const { return records_; }

 private:
  void send_next_request();

  SpaceVectors& vectors_;
  DonorTable& donors_;
  std::vector<PassageRecord> records_;
  const ReplicaRole role_;
  std::vector<size_t> ranked_members_;
  size_t next_rank_ = 0;
  bool has_passed_own_rank_ = false;
  std::string donor_address_;  // Of the open request.
  std::future<Result<proto::VectorCopyResponse>> reply_;
};

// The donor's side: serves a VectorCopyRequest.
[[nodiscard]] Result<proto::VectorCopyResponse> read_donor_vectors(SpaceVectors& vectors,
                                                                   const proto::VectorCopyRequest& request);

}  // namespace driftless
