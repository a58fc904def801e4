// The calls by which a gateway reads from shards. Call them on the context's loop; callbacks run there too.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "gateway/scan_merge.h"
#include "gateway/shard_fan_out.h"

namespace driftless {

struct ScanTask {
  SpaceId space{};
  std::vector<uint32_t> shards;
  std::vector<ScanPlan> plans;
  std::vector<ReplicaName> avoided_replicas;
};

struct ScanOutcome {
  std::vector<MergedHits> results;  // One per query.
  std::vector<ShardExclusion> excluded;
  size_t request_count = 0;
};

// Runs the queries on the shards, and merges the replies.
void scan_shards(FanOutContext context, ScanTask task, Callback<void(ScanOutcome)> on_outcome);

// Fills in the text and metadata of the hits, at their versions. Those that no replica returns keep an empty
// text. The hits must stay valid until on_done runs. The round ends early if memory, which may be null,
// cannot grow by the texts.
void fetch_hits(FanOutContext context, std::span<SearchHit* const> hits, MemoryReservation* memory,
                Callback<void(Status)> on_done);

// Reads the current version of one passage from any replica that can fence.
void read_passage(FanOutContext context, std::string id, Callback<void(Result<proto::GetResponse>)> on_reply);

}  // namespace driftless
