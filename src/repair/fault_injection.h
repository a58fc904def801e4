// POST /v1/faults on a replica. It changes the embedder and rewrites vectors, and tells detection nothing.
#pragma once

#include <memory>
#include <string_view>

#include "common/concurrency/mutex.h"
#include "embedding/drift/embedder_fault.h"
#include "replica/vectors/space_vectors.h"

namespace driftless {

struct ReplicaFault {
  // If set, replaces the time for which the repair is held back, so that several faults can begin together.
  std::optional<Duration> repair_hold;
  std::optional<EmbedderFault> embedder_fault;  // Unset if the request only changes that time.
  double stored_fraction = 0;
  // Changes one coordinate of each stored vector, instead of embedding its text, which takes much longer.
  bool perturbs_stored_vectors = false;
};

[[nodiscard]] Result<ReplicaFault> parse_replica_fault(std::string_view body);

// Gives the replica a faulty embedder of its own, and returns it. Blocks for up to 100 ms.
[[nodiscard]] Result<std::shared_ptr<MonitoredEmbedder>> inject_embedder_fault(SpaceVectors& vectors,
                                                                               const EmbedderFault& fault);

// Re-embeds or perturbs a share of the stored vectors, and stores them through the normal path. Thread-safe.
class VectorRewrite {
 public:
  // on_done runs when the last reference is dropped, with the number of vectors or the reason for stopping.
  VectorRewrite(std::shared_ptr<MonitoredEmbedder> embedder, const ReplicaFault& fault, Version last_version,
                Callback<void(Result<uint64_t>)> on_done);
  ~VectorRewrite();

  // Rewrites the next range. Returns false once every range has been started.
  bool run_step(SpaceVectors& vectors);

 private:
  Status rewrite_range(SpaceVectors& vectors, VersionRange range);

  const std::shared_ptr<MonitoredEmbedder> embedder_;
  const ReplicaFault fault_;
  const Version last_version_;
  Callback<void(Result<uint64_t>)> on_done_;
  std::atomic<Version> next_version_ = 1;
  std::atomic<uint64_t> rewritten_count_ = 0;
  Mutex mutex_;
  Status status_ GUARDED_BY(mutex_);
};

}  // namespace driftless
