// The inputs and outputs of a SearchCoordinator.
#pragma once

#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "search/route_table.h"
#include "search/search_types.h"

namespace driftless {

enum class SearchId : uint64_t {};
enum class CallId : uint64_t {};

// Identifies a replica across route tables.
struct ReplicaName {
  ShardId shard{};
  std::string node_name;
};

// The part of another gateway's search that an aggregator runs.
struct SearchSlice {
  std::shared_ptr<const std::vector<ShardId>> shards;  // Sorted and distinct.
  uint32_t text_count = 0;  // The first hits whose texts are fetched, if that is quick.
};

struct SearchJob {
  std::shared_ptr<const SearchRequest> request;
  EncodedVector vector;  // Of the query.
  SpaceId space{};
  TimePoint deadline;
  RouteTablePointer routes;
  std::optional<SearchSlice> slice;
  // Bypasses the aggregation tier, so that SearchHit::replica_index is exact.
  bool is_direct = false;
  std::vector<ReplicaName> avoided_replicas;  // Needs is_direct.

  // Returns the table of the peers that scan for this job.
  const RouteTable& get_scan_routes() const {
    return routes->aggregation_tier && !slice && !is_direct ? *routes->aggregation_tier : *routes;
  }
  uint32_t get_text_count() const { return slice ? slice->text_count : request->k; }
};

using SearchJobPointer = std::shared_ptr<const SearchJob>;

// What one peer is asked for, so that the merged replies answer a job.
struct ScanPlan {
  SearchJobPointer job;
  uint32_t k = 0;           // Less than the request's if the peer has few shards. The merge checks it.
  uint32_t text_count = 0;  // The first hits whose texts the peer should send without a fetch.
  std::optional<uint32_t> max_distance;
  TimePoint deadline;  // Leaves time for the fetch.
  bool may_reduce_k = false;
};

// A peer's answer to one query of a scan.
struct QueryReply {
  uint32_t query_index = 0;
  std::vector<SearchHit> hits;  // Ordered by distance and ID, over the shards that are not excluded.
  std::vector<ShardExclusion> excluded;
  std::string rejection;       // If not empty: why the search is invalid, for the client.
  size_t shard_row_count = 0;  // Of the largest shard that a node has scanned.
};

// What a peer reports with each reply.
struct PeerTiming {
  TimePoint arrival_time;  // Of the request, by the peer's steady clock.
  Duration elapsed{};      // From then until the reply.
};

struct TextReference {
  ShardId shard{};
  Version version = 0;

  auto operator<=>(const TextReference&) const = default;
};

struct PassageText {
  std::string text;  // Empty if the node does not have the version.
  std::string metadata;
};

enum class CallPurpose { kFirst, kRetry, kProbe };

// Pass each reply to receive_scan_replies, and then the call's status to end_scan.
struct SendScan {
  CallId call{};
  std::string address;
  CallPurpose purpose = CallPurpose::kFirst;
  std::vector<ShardId> shards;
  std::shared_ptr<const std::vector<ScanPlan>> plans;  // All in one space. Empty in a probe.
  Duration timeout{};
};

// Has no reply. The scan still has to end.
struct CancelScan {
  CallId call{};
  std::string address;
  std::vector<uint32_t> query_indexes;
};

// Pass the result to receive_texts.
struct SendFetch {
  CallId call{};
  std::string address;
  std::vector<TextReference> references;
  Duration timeout{};
};

// Has another process confirm the codes of one batch. Pass the result to receive_confirmation.
struct ConfirmCodes {
  std::vector<SearchId> searches;
  std::shared_ptr<const std::vector<ScanPlan>> plans;  // One per search, all in one space.
  Duration timeout{};
};

struct SearchTimes {
  TimePoint submitted;
  TimePoint batched;
  TimePoint scanned;
};

// The last action of a search. The distances are as the nodes reported them. Errors: kOverloaded, also at
// the deadline, kInvalidArgument for too many ties, kTimeout after a cancellation, and others after which a
// repeated search may succeed.
struct FinishSearch {
  SearchId search{};
  Result<SearchAnswer> answer;
  SearchTimes times;  // Complete only with an answer.
};

using SearchAction = std::variant<SendScan, CancelScan, SendFetch, ConfirmCodes, FinishSearch>;

// Collects the actions of a coordinator's parts.
struct SearchOutbox {
  std::vector<SearchAction> actions;
  uint64_t call_count = 0;

  CallId allocate_call_id() { return CallId{++call_count}; }
};

}  // namespace driftless
