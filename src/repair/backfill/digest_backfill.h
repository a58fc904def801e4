// Logs digests in a newly opened space for the passages that were written before it was opened.
#pragma once

#include <atomic>
#include <memory>

#include "replica/vectors/space_vectors.h"

namespace driftless {

// Thread-safe. It keeps no progress of its own: the log has it, so any primary resumes where the last ended.
class DigestBackfill {
 public:
  // On the primary, has a process outside the shard witness one range of passages, checks its digests, and
  // proposes them. Returns false if there is nothing to do now.
  bool run_step(const std::shared_ptr<SpaceVectors>& vectors);

 private:
  // Shared with the callbacks of the proposals, which can outlive this object.
  const std::shared_ptr<std::atomic<int>> proposal_count_ = std::make_shared<std::atomic<int>>(0);
};

}  // namespace driftless
