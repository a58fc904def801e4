// A gateway's side of the scans without a fence. See docs/internals/unfenced-scans.md.
//
// A search sends the last known floors with its scans. Its answer is valid once a majority of the floor
// shard, asked after the search has arrived, has shown that they have not changed.
#pragma once

#include <map>
#include <set>

#include "proto/epoch_floor.pb.h"
#include "search/search_messages.h"
#include "search/search_options.h"

namespace driftless {

enum class FloorReadId : uint64_t {};

// Send it to each address, and pass each result to receive_floors.
struct SendFloorRead {
  FloorReadId read{};
  std::vector<std::string> addresses;
  proto::ReadFloorsRequest request;
  Duration timeout{};
};

// Unless it is kValid, discard the search's replies for list_raised_shards(), and scan those shards again
// with FloorActions::confirmed_floors, or after kUnconfirmed without floors. That needs no further verdict.
enum class FloorVerdict : uint8_t { kValid, kChanged, kUnconfirmed };

struct FloorActions {
  std::optional<SendFloorRead> read;
  std::vector<std::pair<SearchId, FloorVerdict>> verdicts;
  EpochFloorsPointer confirmed_floors;  // From a read that was sent after each kChanged search had arrived.
};

// Returns the shards, ascending, that `used` lets a replica scan without a fence in an epoch in which
// `confirmed` does not. If confirmed is null, no floor is known.
std::vector<ShardId> list_raised_shards(const proto::ReadFloorsResponse& used,
                                        const proto::ReadFloorsResponse* confirmed);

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

  // The searches of a batch share one read, which leaves with their scans or up to one round trip later.
  [[nodiscard]] FloorActions poll(TimePoint now, bool has_sent_scans);
  TimePoint get_wakeup_time() const;

 private:
  struct Search {
    EpochFloorsPointer floors;
    FloorReadId first_read{};  // The first that was sent after the search had arrived.
    TimePoint deadline;
  };
  struct Read {
    TimePoint send_time;
    std::set<std::pair<uint64_t, uint64_t>> responders;  // Their activated epochs and incarnations.
    size_t open_count = 0;
    EpochFloorsPointer known_floors;  // Those of the request's known_version.
  };

  Duration get_timeout(TimePoint now, const SearchJob& job) const;
  Duration get_min_read_interval() const;
  void finish_read(TimePoint now, FloorReadId read_id, const Read& read, proto::ReadFloorsResponse response);
  void send_read(TimePoint now, FloorActions& actions);
  void expire_searches(TimePoint now);

  const LatencyObjective objective_;
  RouteTablePointer routes_;  // Of the last job.
  EpochFloorsPointer floors_;
  EpochFloorsPointer confirmed_floors_;  // Of the last read, which may have returned an earlier version.
  // Of the last read. Unset after a failure to confirm the floors.
  std::optional<Duration> read_latency_;
  std::map<SearchId, Search> searches_;  // By ascending first_read too.
  std::map<FloorReadId, Read> reads_;    // Those after the last one that a majority has answered.
  uint64_t read_count_ = 0;
  bool needs_probe_ = false;
  TimePoint last_send_time_;
  TimePoint retry_time_ = TimePoint::max();
  TimePoint expiry_time_ = TimePoint::max();  // At most the earliest deadline.
  std::vector<std::pair<SearchId, FloorVerdict>> verdicts_;
};

}  // namespace driftless
