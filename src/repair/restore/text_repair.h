// Replaces a replica's damaged texts by copies from the other replicas, whichever read has found them.
#pragma once

#include <set>
#include <span>

#include "common/concurrency/mutex.h"
#include "replica/vectors/replica_context.h"
#include "storage/text_replacement.h"

namespace driftless {

// Thread-safe.
class TextRepair {
 public:
  explicit TextRepair(ReplicaContext& replica) : replica_(replica) {}

  // Repairs the damaged texts of one pack. Returns false if none is due. is_scrubbed says that all texts
  // have been reread, so that a pass without an unrepaired one sets ReplicaContext::has_intact_texts.
  bool run_step(bool is_scrubbed);

 private:
  // Returns the live versions that no replica has supplied.
  [[nodiscard]] Result<std::vector<Version>> repair_texts(std::span<const Version> damaged_versions)
      EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] Status fetch_copies(const std::string& address, std::span<const Version> versions,
                                    TextReplacement& replacement) const EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  ReplicaContext& replica_;
  Mutex mutex_;
  // A pass visits the damaged packs in ascending order, so one without a copy does not block the others.
  Version next_version_ GUARDED_BY(mutex_) = 0;  // Zero between passes.
  TimePoint next_pass_time_ GUARDED_BY(mutex_);
  // Whether this pass began after the scrub, and whether it has repaired every live text so far.
  bool is_pass_scrubbed_ GUARDED_BY(mutex_) = false;
  bool has_repaired_all_ GUARDED_BY(mutex_) = false;
  // Set when a timeout has left a text unrepaired, until a pass has repaired all.
  bool uses_slow_timeout_ GUARDED_BY(mutex_) = false;
  // The first unrepaired version of each pack that has been logged.
  std::set<Version> logged_versions_ GUARDED_BY(mutex_);
};

}  // namespace driftless
