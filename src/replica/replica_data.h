// What the requests of a node read from one of its replicas.
#pragma once

#include <atomic>
#include <memory>

#include "replica/vectors/vector_replica.h"
#include "storage/shard_store.h"

namespace driftless {

// The applied state of a replica. Thread-safe. Installing a snapshot replaces it by a new one.
struct ReplicaData {
  std::shared_ptr<ShardStore> store;
  std::shared_ptr<VectorReplica> vectors;
  // Set before the store's rows are deleted. A read that ends with this set is void.
  std::atomic<bool> is_discarded = false;
};
using ReplicaDataPointer = std::shared_ptr<ReplicaData>;

}  // namespace driftless
