// Rereads a replica's texts, so that TextRepair also learns of the damaged ones that no request reads.
#pragma once

#include "common/concurrency/mutex.h"
#include "replica/vectors/replica_context.h"

namespace driftless {

// Thread-safe. The first pass starts at once, since the start-up load reads no text.
class TextScrubber {
 public:
  static constexpr size_t kStepTextCount = 64;
  // The removal of a dead node waits for the first pass.
  static constexpr size_t kFirstPassStepTextCount = 2048;
  // A pass starts once in this many periods of the vector scrub.
  static constexpr int kPeriodFactor = 60;

  explicit TextScrubber(ReplicaContext& replica) : replica_(replica) {}

  // Checks the next versions. Returns false if none is due.
  bool run_step();
  bool has_finished_pass() const { return has_finished_pass_; }

 private:
  ReplicaContext& replica_;
  std::atomic<bool> has_finished_pass_ = false;
  Mutex mutex_;
  TimePoint next_pass_time_ GUARDED_BY(mutex_);
  Version next_version_ GUARDED_BY(mutex_) = 0;  // Zero between passes.
};

}  // namespace driftless
