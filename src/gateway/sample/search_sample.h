// A gateway's copy of some passages' vectors and metadata, from which it guesses a search's threshold.
#pragma once

#include "common/concurrency/mutex.h"
#include "common/concurrency/thread_pool.h"
#include "index/snapshot.h"

namespace driftless {

class KeyReplica;
struct Filter;
struct SearchJob;

// Thread-safe. No content of it reaches an answer, and the merge notices a wrong guess.
class SearchSample {
 public:
  explicit SearchSample(KeyReplica& keys) : keys_(keys) {}

  // Sets or clears the job's guessed_max_distance and sampled_distances. It searches only what the job's
  // filter and walls admit, and takes less than about a millisecond.
  void guess_distances(SearchJob& job);

  // The parts have one space, and `share` of all documents. Waits until no search uses the former parts, so
  // that the caller frees their memory.
  void replace_parts(std::vector<IndexSnapshotPointer> parts, double share);

 private:
  struct Contents;

  // Returns null if the filter is too expensive, or needs texts.
  std::shared_ptr<const Filter> parse_search_filter(const std::string& text);

  KeyReplica& keys_;
  Mutex mutex_;
  std::shared_ptr<const Contents> contents_ GUARDED_BY(mutex_);
  ThreadPool wall_compiler_{"sample-walls", 1, set_background_priority};
};

}  // namespace driftless
