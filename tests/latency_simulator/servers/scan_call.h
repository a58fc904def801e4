// The scan RPC, with the sizes of its messages and the processor time to handle them.
#pragma once

#include <functional>
#include <set>

#include "latency_simulator/hardware/machine.h"
#include "latency_simulator/workload.h"
#include "search/search_messages.h"

namespace driftless::latency {

inline constexpr size_t kTextBytes = 750;
inline constexpr size_t kSmallMessageBytes = 100;

struct ScanQuery {
  QueryPointer query;
  uint32_t k = 0;
  uint32_t text_count = 0;
  std::optional<uint32_t> max_distance;
  TimePoint deadline;
};

struct ScanCall {
  Machine& caller;
  std::vector<ShardId> shards;
  std::shared_ptr<const std::vector<ScanQuery>> queries;
  // Runs on the caller for each message.
  std::function<void(std::vector<QueryReply> replies, bool is_last)> on_replies;
  PeerTiming timing;  // Of the message that on_replies runs for.

  // These belong to the server.
  TimePoint arrival_time;
  std::set<uint32_t> cancelled_indexes;
  std::vector<std::stop_source> cancellations;  // On an aggregator, one per query.

  bool is_cancelled(uint32_t query_index) const { return cancelled_indexes.contains(query_index); }
};

using ScanCallPointer = std::shared_ptr<ScanCall>;

class ScanServer {
 public:
  explicit ScanServer(Machine machine) : machine_(std::move(machine)) {}
  virtual ~ScanServer() = default;

  Machine& get_machine() { return machine_; }
  // Both are called on the caller.
  void send_scan(const ScanCallPointer& call);
  void send_cancellation(const ScanCallPointer& call, std::vector<uint32_t> query_indexes);

 protected:
  // The call has at least one query.
  virtual void receive_scan(const ScanCallPointer& call) = 0;
  void send_replies(const ScanCallPointer& call, std::vector<QueryReply> replies, bool is_last);

 private:
  Machine machine_;
};

}  // namespace driftless::latency
