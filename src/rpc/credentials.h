// What a process presents to its RPC peers, and requires of them.
#pragma once

#include <atomic>
#include <memory>
#include <string_view>

#include "common/hash.h"
#include "rpc/transport_security.h"

namespace driftless {

// The XXH3-64 of a cluster ID. Every frame carries its sender's.
enum class ClusterTag : uint64_t { kNone = 0 };

// The cluster that a process belongs to. Thread-safe. Copies share one value, because a new process learns it
// from a controller after its clients and servers have been constructed.
class ClusterMembership {
 public:
  void set_cluster_id(std::string_view cluster_id) const { state_->tag = ClusterTag{hash_bytes(cluster_id)}; }
  ClusterTag get_tag() const { return state_->tag; }

  // Every later frame carries revision, which the API keys of this process have had for some time. It shows a
  // gateway whose clocks were stopped that it has missed a change: see docs/internals/key-lease.md.
  void announce_key_revision(uint64_t revision) const { state_->announced_key_revision = revision; }
  uint64_t get_announced_key_revision() const { return state_->announced_key_revision; }

  void observe_key_revision(uint64_t revision) const {
    uint64_t known = state_->observed_key_revision;
    while (known < revision && !state_->observed_key_revision.compare_exchange_weak(known, revision)) {
    }
  }
  // Returns the highest revision that a member of this cluster has announced.
  uint64_t get_observed_key_revision() const { return state_->observed_key_revision; }

 private:
  struct State {
    std::atomic<ClusterTag> tag;
    std::atomic<uint64_t> announced_key_revision;
    std::atomic<uint64_t> observed_key_revision;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// All clients and servers of a process use copies of one object.
struct RpcCredentials {
  TlsContextPointer tls;
  ClusterMembership membership;
};

}  // namespace driftless
