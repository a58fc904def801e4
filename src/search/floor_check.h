// A gateway's side of the scans without a fence. See docs/internals/unfenced-scans.md.
//
// A search sends the last known floors with its scans. Its answer is valid once a read of the floor shard,
// sent after the search has arrived, shows that they have not changed.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "proto/epoch_floor.pb.h"
#include "search/search_messages.h"
#include "search/search_options.h"

namespace driftless {

enum class FloorReadId : uint64_t {};

// Pass the result to receive_floors.
struct SendFloorRead {
  FloorReadId read{};
  std::string address;
  proto::ReadFloorsRequest request;
  Duration timeout{};
};

// Unless it is kValid, discard the search's answer, and submit its job again without floors.
enum class FloorVerdict : uint8_t { kValid, kChanged, kUnconfirmed };

struct FloorActions {
  std::optional<SendFloorRead> read;
  std::vector<std::pair<SearchId, FloorVerdict>> verdicts;
};

// Has no I/O or clock. Call poll after any number of the other calls, and at get_wakeup_time().
class FloorCheck {
 public:
  explicit FloorCheck(LatencyObjective objective) : objective_(objective) {}

  // Call it for each job that arrives. Returns SearchJob::epoch_floors, which is null if the floors are
  // unknown, or if a read of them has been too slow for the job's deadline.
  EpochFloorsPointer select_floors(TimePoint now, const SearchJob& job);
  // For a job that has floors. Leads to one verdict.
  void add_search(TimePoint now, SearchId search, const SearchJob& job);
  void receive_floors(TimePoint now, FloorReadId read, Result<proto::ReadFloorsResponse> response);

  // The searches of a batch share one read, which leaves with their scans.
  [[nodiscard]] FloorActions poll(TimePoint now, bool has_sent_scans);
  TimePoint get_wakeup_time() const;

 private:
  struct Search {
    EpochFloorsPointer floors;
    FloorReadId first_read{};  // The first that was sent after the search had arrived.
    TimePoint deadline;
  };
  struct Read {
    std::string node;
    TimePoint send_time;
    EpochFloorsPointer known_floors;
  };
  struct ReplicaState {
    size_t open_read_count = 0;
    TimePoint retry_time;  // After a failure.
    FloorReadId last_read{};
  };

  Duration get_timeout(TimePoint now, const SearchJob& job) const;
  // Returns null if every replica of the floor shard has just failed.
  const NodeRoute* select_replica(TimePoint now);
  void send_read(TimePoint now, FloorActions& actions);
  void expire_searches(TimePoint deadline);

  const LatencyObjective objective_;
  RouteTablePointer routes_;  // Of the last job.
  EpochFloorsPointer floors_;
  // Of the last read. Unset after a failure to confirm the floors.
  std::optional<Duration> read_latency_;
  std::map<SearchId, Search> searches_;  // By ascending first_read too.
  std::map<FloorReadId, Read> reads_;
  absl::flat_hash_map<std::string, ReplicaState> replicas_;
  uint64_t read_count_ = 0;
  FloorReadId last_answered_read_{};
  bool needs_probe_ = false;
  TimePoint last_send_time_;
  TimePoint hedge_time_ = TimePoint::max();
  TimePoint expiry_time_ = TimePoint::max();  // At most the earliest deadline.
  std::vector<std::pair<SearchId, FloorVerdict>> verdicts_;
};

}  // namespace driftless
