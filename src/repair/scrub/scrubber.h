// Compares a replica's vectors, on disk and in memory, and its indexed metadata with the logged records.
#pragma once

#include "common/concurrency/mutex.h"
#include "replica/vectors/space_vectors.h"

namespace driftless {

// Thread-safe.
class Scrubber {
 public:
  static constexpr size_t kStepPassageCount = 512;
  // Independent of the passes, the attribute tables of one segment are verified at most this often.
  static constexpr Duration kAttributeCheckInterval = std::chrono::milliseconds(200);

  // The start-up load checks every vector, so the first pass is due one period later.
  explicit Scrubber(Duration period) : period_(period), next_pass_time_(Clock::now() + period) {}

  // Checks the next kStepPassageCount passages of a verified replica. Returns false if no check was due.
  bool run_step(SpaceVectors& vectors);

 private:
  const Duration period_;
  Mutex mutex_;
  TimePoint next_pass_time_ GUARDED_BY(mutex_);
  TimePoint next_attribute_check_time_ GUARDED_BY(mutex_);
  size_t segment_check_count_ GUARDED_BY(mutex_) = 0;
  Version next_version_ GUARDED_BY(mutex_) = 0;  // Zero between passes.
};

}  // namespace driftless
