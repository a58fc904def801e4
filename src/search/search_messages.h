// The inputs and outputs of a SearchCoordinator.
#pragma once

#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "search/route_table.h"
#include "search/search_types.h"

namespace driftless {

namespace proto {
class ReadFloorsResponse;
}

enum class SearchId : uint64_t {};
enum class CallId : uint64_t {};

inline constexpr size_t kMaxCallQueryCount = 256;

// A position in the order of hits.
struct HitPosition {
  uint32_t distance = 0;
  std::string id;

  auto operator<=>(const HitPosition&) const = default;
  bool precedes(const SearchHit& hit) const {
    return std::tie(distance, id) < std::tie(hit.distance, hit.id);
  }
};

// How much of a search's result a peer returns.
struct ScanLimits {
  uint32_t k = 0;
  uint32_t text_count = 0;               // The first documents whose hits should come with their texts.
  std::optional<HitPosition> threshold;  // Hits after it are left out.
  // Whether tighter limits may be guessed. The merge notices a wrong guess, and the scan is then repeated.
  bool may_guess = false;
  // Unless zero, the hits end with the first hit of this many documents.
  uint32_t max_document_count = 0;
  // Of documents that other peers hold. Each counts toward text_count for the hits beyond it.
  absl::InlinedVector<uint32_t, 8> sampled_distances;
};

// Identifies a replica across route tables.
struct ReplicaName {
  ShardId shard{};
  std::string node_name;
};

using EpochFloorsPointer = std::shared_ptr<const proto::ReadFloorsResponse>;

struct SearchJob {
  // Without the query's text, no node confirms the vector.
  std::shared_ptr<const SearchRequest> request;
  EncodedVector vector;  // Of the query.
  SpaceId space{};
  TimePoint deadline;
  RouteTablePointer routes;
  std::vector<ReplicaName> avoided_replicas;
  EpochFloorsPointer epoch_floors;  // See FloorCheck. If it is null, every shard gets a read fence.
  // A distance that the k-th hit is unlikely to exceed. Any value gives the same answer.
  std::optional<uint32_t> guessed_max_distance;
  // The distances of the documents that precede it in a sample with sample_share of all documents.
  absl::InlinedVector<uint32_t, 8> sampled_distances;
  double sample_share = 0;
  uint32_t max_distance = UINT32_MAX;  // From the request's min_score.
};

using SearchJobPointer = std::shared_ptr<const SearchJob>;

// One query of a scan request.
struct ScanPlan {
  SearchJobPointer job;
  ScanLimits limits;
  TimePoint deadline;
};

// A peer's answer to one query of a scan.
struct QueryReply {
  uint32_t query_index = 0;
  std::vector<SearchHit> hits;  // Ordered by distance and ID, over the shards that are not excluded.
  std::vector<ShardExclusion> excluded;
  std::string rejection;                 // If not empty: why the search is invalid, for the client.
  std::optional<HitPosition> threshold;  // Set by a peer that may have left out the hits after it.
  bool is_confirmed = false;             // A node has computed the same vector from the query's text.
};

// One message of the stream that answers a scan.
struct ScanReplies {
  std::vector<QueryReply> replies;
  Duration elapsed{};  // From the request's arrival until this message.
};

struct TextReference {
  ShardId shard{};
  Version version = 0;
  uint64_t id_hash = 0;  // Of the hit's ID, which a flipped bit in the index may have changed.
};

struct PassageText {
  std::string text;  // Empty if the node does not have the version.
  std::string metadata;
};

enum class CallPurpose { kScan, kRetry, kPing };

// Pass each message to receive_scan_replies, and then the call's status to end_scan.
struct SendScan {
  CallId call{};
  std::string address;
  CallPurpose purpose = CallPurpose::kScan;
  ShardList shards;
  std::shared_ptr<const std::vector<ScanPlan>> plans;  // All in one space. Empty in a ping.
  std::vector<uint32_t> witnessed_indexes;             // The plans whose query texts are sent too.
  Duration timeout{};
  Duration search_age{};  // Of a retry: the time that its youngest search has waited for its scan.
};

// The scan no longer needs the query's hits beyond max_distance.
struct LateThreshold {
  uint32_t query_index = 0;
  uint32_t max_distance = 0;
};

// Reduces the work of an open scan, which still has to end. Has no reply.
struct UpdateScan {
  CallId call{};
  std::string address;
  std::vector<uint32_t> cancelled_indexes;
  std::vector<LateThreshold> thresholds;
};

// Pass the result to receive_texts.
struct SendFetch {
  CallId call{};
  std::string address;
  std::vector<TextReference> references;
  Duration timeout{};
};

// The hits of a search, with their distances as the nodes have reported them.
struct UnverifiedAnswer {
  SearchAnswer answer;
  RouteTablePointer routes;   // The table that SearchHit::node refers to.
  bool is_confirmed = false;  // As in QueryReply.
};

// The last action of a search. Errors: kOverloaded, also at the deadline, kInvalidArgument after a rejection,
// kTimeout after a cancellation, and kUnavailable, after which a repeated search may succeed.
struct FinishSearch {
  SearchId search{};
  Result<UnverifiedAnswer> result;
};

using SearchAction = std::variant<SendScan, UpdateScan, SendFetch, FinishSearch>;

}  // namespace driftless
