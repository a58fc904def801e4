// Gives a write that keeps losing conflicts a turn in which no other write changes its documents.
//
// A gateway decides a document write from the stored metadata, and the shard skips it if that has changed. A
// large write takes so long that small ones always come first. A reservation only delays writes before they
// are logged, so its loss with the primary costs nothing but another conflict.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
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
    Duration hold_duration{};
    std::vector<uint64_t> document_hashes;  // Parallel to the batch's documents.
  };

  // Fails with kConflict if another request has reserved a document that the write may change.
  [[nodiscard]] Status check_write(const proto::WriteBatch& batch, TimePoint now) const;
  // For a write that has passed check_write(). Call finish_write() with the result.
  Claim reserve_documents(const proto::WriteRequest& request, TimePoint now);
  // Keeps the documents whose mutations the shard has skipped for the claim's hold_duration, and releases the
  // others. versions is empty if the write has failed.
  void finish_write(const Claim& claim, std::span<const Version> versions, TimePoint now);

 private:
  struct Reservation {
    uint64_t owner = 0;  // The hash of a request ID.
    TimePoint expiry_time;
  };

  absl::flat_hash_map<uint64_t, Reservation> reservations_;  // By the hash of a document's ID.
};

}  // namespace driftless
