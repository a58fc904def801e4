// What a node or a controller remembers of the key leases that it has helped to grant.
#pragma once

#include <map>

#include "common/random_id.h"
#include "security/key_table.h"

namespace driftless {

// An interval in which a process has forgotten neither a change of the keys nor a lease holder. A member has
// one for the life of its process. A controller's key store begins another whenever etcd may have been
// restored, or written by another controller. Not thread-safe.
class LeasePeriod {
 public:
  uint64_t get_id() const { return id_; }
  uint64_t get_age_ms() const;

  // Whether the table of this period is known to have every acknowledged change.
  bool is_verified() const { return is_verified_; }
  void mark_verified() { is_verified_ = true; }

  // Call it when leases may exist whose holders no later reply would list.
  void record_unlisted_leases() { unlisted_lease_end_time_ = Clock::now() + kKeyLeaseRetention; }

  // Call it before the table is read, so that a concurrent change either is seen or lists the sender.
  void record_request(const proto::KeyTableRequest& request);
  proto::KeyLeasePeriod describe_period(bool lists_holders) const;

 private:
  struct Lease {
    proto::KeyLeaseHolder holder;
    TimePoint end_time;
  };

  uint64_t id_ = generate_random_id();
  TimePoint start_time_ = Clock::now();
  TimePoint unlisted_lease_end_time_ = start_time_ + kKeyLeaseRetention;
  bool is_verified_ = false;
  std::map<uint64_t, Lease> leases_;  // By the holder's period_id.
};

}  // namespace driftless
