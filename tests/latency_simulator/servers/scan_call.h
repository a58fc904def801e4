// The scan RPC, with the sizes of its messages and the processor time to handle them.
#pragma once

#include <functional>
#include <map>

#include "latency_simulator/hardware/machine.h"
#include "latency_simulator/workload.h"
#include "search/search_messages.h"

namespace driftless::latency {

inline constexpr size_t kTextBytes = 750;
inline constexpr size_t kSmallMessageBytes = 100;

// Lets a server find the query of a plan.
struct SimulatedRequest : SearchRequest {
  QueryPointer source;
};

inline const QueryPointer& get_query(const ScanPlan& plan) {
  return static_cast<const SimulatedRequest&>(*plan.job->request).source;
}

struct ScanCall {
  Machine& caller;
  SendScan request;
  // Runs on the caller for each message.
  std::function<void(ScanReplies replies, bool is_last)> on_replies;

  // These belong to the server.
  TimePoint arrival_time;
  size_t sent_count = 0;
  std::map<uint32_t, std::stop_source> cancellations;  // By query index.
  std::map<uint32_t, uint32_t> late_max_distances;     // Likewise.

  std::stop_source& get_cancellation(uint32_t query_index) { return cancellations[query_index]; }
  bool is_cancelled(uint32_t query_index) const {
    return cancellations.contains(query_index) && cancellations.at(query_index).stop_requested();
  }
  uint32_t get_max_distance(uint32_t query_index) const;
};

using ScanCallPointer = std::shared_ptr<ScanCall>;

class ScanServer {
 public:
  explicit ScanServer(Machine machine) : machine_(std::move(machine)) {}
  virtual ~ScanServer() = default;

  Machine& get_machine() { return machine_; }
  // Both are called on the caller.
  void send_scan(const ScanCallPointer& call);
  void send_update(const ScanCallPointer& call, UpdateScan update);

 protected:
  // The call has at least one query.
  virtual void receive_scan(const ScanCallPointer& call) = 0;
  // The replies of one loop iteration to one caller share a packet.
  void send_replies(const ScanCallPointer& call, std::vector<QueryReply> replies);

 private:
  struct Packet {
    size_t size_bytes = 0;
    Seconds handler_cost{};
    std::vector<Callback<void()>> handlers;
  };

  Machine machine_;
  absl::flat_hash_map<const Machine*, Packet> unsent_packets_;  // By caller.
};

}  // namespace driftless::latency
