// The threads that answer a node's searches.
#pragma once

#include <memory>
#include <vector>

#include "index/instruction_set.h"
#include "index/query.h"
#include "index/snapshot.h"

namespace driftless {

struct ScanEngineOptions {
  size_t thread_count = 1;
  InstructionSet instruction_set = get_supported_instruction_sets().back();
  // A submission is refused while some query has waited longer than this to start.
  Duration max_queueing_delay = std::chrono::milliseconds(100);
};

struct ScanStatistics {
  Duration task_time{};  // Of all threads.
  // Sums get_queueing_delay() over the times at which a thread found an ordinary search waiting.
  Duration wait_time{};
  uint64_t wait_count = 0;
  // The rest are counts of pairs of a row and a query.
  uint64_t scanned_pair_count = 0;  // Compared without bounds.
  uint64_t covered_pair_count = 0;  // Searched through a layout. The counts below are part of these.
  std::array<uint64_t, 4> stage_pair_counts{};  // That entered each stage of the retriever.
  uint64_t candidate_count = 0;                 // Which no bound ruled out.
};

// Thread-safe.
class ScanEngine {
 public:
  explicit ScanEngine(const ScanEngineOptions& options);
  ~ScanEngine();

  // Finds each query's exact top k over the union of snapshots, which must hold different IDs. Runs on_result
  // once per query, as soon as that query has ended: on the scan threads, possibly on several at once, or for
  // a refusal on the calling thread. It must not block. Errors: kSpaceMismatch if the snapshots' spaces
  // differ, kInvalidArgument for k = 0, a malformed vector or a bad filter_text, kOverloaded, kTimeout at the
  // deadline or after a cancellation, kTooLarge beyond kMaxTiedTextCount, and kUnavailable after stop().
  void submit(std::vector<IndexSnapshotPointer> snapshots, std::vector<IndexQuery> queries,
              TimePoint deadline, QueryCallback on_result);

  // Submits without a deadline, and waits for all results or returns the first error.
  [[nodiscard]] ScanResult search(std::vector<IndexSnapshotPointer> snapshots,
                                  std::vector<IndexQuery> queries);

  // Returns how long the oldest ordinary search that has not started has waited, or zero.
  Duration get_queueing_delay() const;

  // Returns the totals since construction. Work that has just finished may be missing.
  ScanStatistics get_statistics() const;

  // Fails the unfinished queries, and joins the threads.
  void stop();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace driftless
