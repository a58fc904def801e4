#include "latency_simulator/servers/scan_call.h"

namespace driftless::latency {
namespace {

constexpr size_t kQueryBytes = 230;
constexpr size_t kHitBytes = 28;
// On the receiver's event loop.
constexpr Seconds kQueryCost = 1us;
constexpr Seconds kReplyCost = 0.5us;
constexpr Seconds kHitCost = 0.15us;
constexpr Seconds kTextCost = 0.5us;

}  // namespace

uint32_t ScanCall::get_max_distance(uint32_t query_index) const {
  const std::optional<HitPosition>& threshold = (*request.plans)[query_index].limits.threshold;
  const auto entry = late_max_distances.find(query_index);
  return std::min(threshold ? threshold->distance : UINT32_MAX,
                  entry == late_max_distances.end() ? UINT32_MAX : entry->second);
}

void ScanServer::send_scan(const ScanCallPointer& call) {
  const size_t query_count = call->request.plans->size();
  call->caller.send_message(machine_, kSmallMessageBytes + kQueryBytes * query_count,
                            kQueryCost * query_count, [this, call] {
                              call->arrival_time = machine_.get_time_point();
                              if (call->request.plans->empty()) {
                                send_replies(call, {});
                              } else {
                                receive_scan(call);
                              }
                            });
}

void ScanServer::send_update(const ScanCallPointer& call, UpdateScan update) {
  call->caller.send_message(machine_, kSmallMessageBytes, {}, [call, update = std::move(update)] {
    for (const uint32_t index : update.cancelled_indexes) {
      call->get_cancellation(index).request_stop();
    }
    for (const auto& [index, max_distance] : update.thresholds) {
      call->late_max_distances[index] = max_distance;
    }
  });
}

void ScanServer::send_replies(const ScanCallPointer& call, std::vector<QueryReply> replies) {
  Packet& packet = unsent_packets_[&call->caller];
  for (const QueryReply& reply : replies) {
    const size_t text_count =
        std::ranges::count(reply.hits, false, [](const SearchHit& hit) { return hit.text.empty(); });
    packet.size_bytes += kHitBytes * reply.hits.size();
    packet.handler_cost += kHitCost * reply.hits.size();
    packet.size_bytes += kTextBytes * text_count;
    packet.handler_cost += kReplyCost + kTextCost * text_count;
  }
  call->sent_count += replies.size();
  ScanReplies message{std::move(replies), machine_.get_time_point() - call->arrival_time};
  packet.handlers.emplace_back([call, message = std::move(message),
                                is_last = call->sent_count == call->request.plans->size()]() mutable {
    call->on_replies(std::move(message), is_last);
  });
  if (packet.handlers.size() > 1) {
    return;
  }
  machine_.run_task(ThreadKind::kEventLoop, {}, [this, &caller = call->caller] {
    Packet full_packet = std::move(unsent_packets_.extract(&caller).mapped());
    auto run_handlers = [handlers = std::move(full_packet.handlers)]() mutable {
      for (Callback<void()>& handler : handlers) {
        handler();
      }
    };
    const size_t size_bytes = kSmallMessageBytes + full_packet.size_bytes;
    machine_.send_message(caller, size_bytes, full_packet.handler_cost, std::move(run_handlers));
  });
}

}  // namespace driftless::latency
