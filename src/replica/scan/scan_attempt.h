// Scans one fixed set of snapshots, and replies to each query as it ends.
#pragma once

#include <map>

#include "index/scan_engine.h"
#include "replica/scan/scan_reply_stream.h"
#include "replica/scan/write_conflicts.h"
#include "replica/selection/text_search.h"
#include "replica/selection/text_workers.h"

namespace driftless {

// What the attempts of one ScanRequest share.
struct ScanContext {
  ScanEngine& engine;
  TextWorkers& text_workers;
  std::vector<IndexQuery> queries;
  TimePoint deadline;
  std::shared_ptr<ScanReplyStream> replies;
  // By the index of a query that has any: those of SearchRequest::member_searches.
  std::map<size_t, std::vector<IndexQuery>> member_queries;
};

struct ScannedShard {
  ShardId shard{};
  tl::expected<VerifiedSnapshot, proto::ExclusionReason> snapshot =
      tl::unexpected(proto::EXCLUSION_UNREACHABLE);
  uint64_t schema_version = 0;  // Not older than the snapshot.
};

// For the shards of a scan that have no fence.
struct ConflictCheck {
  UnstableWrites writes;
  // Takes over a query instead of its reply. Runs on any thread.
  Callback<void(size_t query_index) const> on_conflict;
};

// Thread-safe. It withholds its replies until it is confirmed, and sends none if it never is.
class ScanAttempt : public std::enable_shared_from_this<ScanAttempt> {
 public:
  // Runs query_count of the context's queries, from first_query_index on. conflicts is null if every shard
  // has a fence or no unstable write.
  static std::shared_ptr<ScanAttempt> start(std::shared_ptr<const ScanContext> context,
                                            std::vector<ScannedShard> shards, size_t first_query_index,
                                            size_t query_count,
                                            std::shared_ptr<const ConflictCheck> conflicts);

  ScanAttempt(std::shared_ptr<const ScanContext> context, std::vector<ScannedShard> shards,
              std::shared_ptr<const ConflictCheck> conflicts);

  // Call it once the read fences have shown that the snapshots are current.
  void confirm();

 private:
  struct QueryResult {
    Result<IndexHits> hits;              // An error if any member query has one.
    std::vector<IndexHits> member_hits;  // Parallel to the member queries, or empty.
  };

  void submit_with_members(const std::vector<SelectedShard>& snapshots, size_t query_index);
  void receive_result(size_t query_index, QueryResult result);
  bool conflicts_with_writes(size_t query_index, const QueryResult& result) const;
  void send_reply(size_t query_index, QueryResult result) const;

  const std::shared_ptr<const ScanContext> context_;
  const std::vector<ScannedShard> shards_;
  const std::shared_ptr<const ConflictCheck> conflicts_;
  // These two summarize shards_.
  uint64_t schema_version_ = 0;
  std::vector<ShardExclusion> exclusions_;
  Mutex mutex_;
  bool is_confirmed_ GUARDED_BY(mutex_) = false;
  std::vector<std::pair<size_t, QueryResult>> withheld_results_ GUARDED_BY(mutex_);
};

}  // namespace driftless
