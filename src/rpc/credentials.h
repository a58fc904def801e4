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
  void set_cluster_id(std::string_view cluster_id) const { *tag_ = ClusterTag{hash_bytes(cluster_id)}; }
  ClusterTag get_tag() const { return *tag_; }

 private:
  std::shared_ptr<std::atomic<ClusterTag>> tag_ = std::make_shared<std::atomic<ClusterTag>>();
};

// All clients and servers of a process use copies of one object.
struct RpcCredentials {
  TlsContextPointer tls;
  ClusterMembership membership;
};

}  // namespace driftless
