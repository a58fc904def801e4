// Gives a write that keeps losing conflicts a turn in which no other write changes its documents.
//
// A gateway decides a document write from the stored metadata, and the shard skips it if that has changed. A
// large write takes so long that small ones always come first. A reservation only delays writes before they
// are logged, so its loss with the primary costs nothing but another conflict.
//
// The gateway repeats a refused write, which keeps its position meanwhile. Between two reservations of a
// document, all waiting writes that reserve nothing are admitted. The others go in the order of first
// refusal. A request that already holds a reservation yields only to the writes that reserve nothing and that
// no reservation blocks.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <span>
#include <utility>
#include <vector>

#include "common/result.h"
#include "common/types.h"
#include "proto/write.pb.h"

namespace driftless {

// Does no I/O and reads no clock. Not thread-safe.
class DocumentReservations {
 public:
  // What a write has reserved, which is nothing unless it has a reservation_ms.
  struct Claim {
    uint64_t owner = 0;
    uint64_t waiter_key = 0;
    Duration hold_duration{};
    std::vector<uint64_t> document_hashes;  // Parallel to the batch's documents.
  };

  // Fails with kConflict, and queues the write, if another request has reserved a document that the write may
  // change, or precedes it in the queue of a document that it would reserve.
  [[nodiscard]] Status admit_write(const proto::WriteRequest& request, TimePoint now);
  // For a write that has passed admit_write(). Call finish_write() with the result.
  Claim reserve_documents(const proto::WriteRequest& request, TimePoint now);
  // Keeps the documents whose mutations the shard has skipped for the claim's hold_duration, and releases the
  // others. versions is empty if the write has failed, which then keeps its position in the queue.
  void finish_write(const Claim& claim, std::span<const Version> versions, TimePoint now);

 private:
  struct Reservation {
    uint64_t owner = 0;  // The hash of a request ID.
    TimePoint expiry_time;
  };

  struct Waiter {
    // Whether the write reserves its documents, and its sequence number. The lowest goes first.
    std::pair<bool, uint64_t> rank;
    TimePoint expiry_time;
    absl::flat_hash_set<uint64_t> document_hashes;  // Those for which it has been refused.
  };

  absl::flat_hash_map<uint64_t, Reservation> reservations_;  // By the hash of a document's ID.
  absl::flat_hash_map<uint64_t, Waiter> waiters_;            // By compute_waiter_key().
  uint64_t next_sequence_number_ = 0;
};

}  // namespace driftless
