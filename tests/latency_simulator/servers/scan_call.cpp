#include "latency_simulator/servers/scan_call.h"

namespace driftless::latency {
namespace {

constexpr size_t kQueryBytes = 145;
constexpr size_t kHitBytes = 28;
// On the receiver's event loop.
constexpr Seconds kQueryCost = 1us;
constexpr Seconds kReplyCost = 0.5us;
constexpr Seconds kHitCost = 0.15us;
constexpr Seconds kTextCost = 0.5us;

}  // namespace

void ScanServer::send_scan(const ScanCallPointer& call) {
  const size_t query_count = call->queries->size();
  call->caller.send_message(machine_, kSmallMessageBytes + kQueryBytes * query_count,
                            kQueryCost * query_count, [this, call] {
                              call->arrival_time = machine_.get_time_point();
                              if (call->queries->empty()) {
                                send_replies(call, {}, true);
                              } else {
                                receive_scan(call);
                              }
                            });
}

void ScanServer::send_cancellation(const ScanCallPointer& call, std::vector<uint32_t> query_indexes) {
  call->caller.send_message(machine_, kSmallMessageBytes, {},
                            [call, query_indexes = std::move(query_indexes)] {
                              for (const uint32_t index : query_indexes) {
                                call->cancelled_indexes.insert(index);
                                if (!call->cancellations.empty()) {
                                  call->cancellations[index].request_stop();
                                }
                              }
                            });
}

void ScanServer::send_replies(const ScanCallPointer& call, std::vector<QueryReply> replies, bool is_last) {
  size_t hit_count = 0;
  size_t text_count = 0;
  for (const QueryReply& reply : replies) {
    // The corpus models only the hits that can matter, but a real reply without a radius is full.
    const ScanQuery& scan = (*call->queries)[reply.query_index];
    hit_count +=
        scan.max_distance || reply.excluded.size() == call->shards.size() ? reply.hits.size() : scan.k;
    text_count += std::ranges::count_if(reply.hits, [](const SearchHit& hit) { return !hit.text.empty(); });
  }
  const Seconds cost = kReplyCost * replies.size() + kHitCost * hit_count + kTextCost * text_count;
  const PeerTiming timing{call->arrival_time, machine_.get_time_point() - call->arrival_time};
  machine_.send_message(call->caller, kSmallMessageBytes + kHitBytes * hit_count + kTextBytes * text_count,
                        cost, [call, replies = std::move(replies), is_last, timing]() mutable {
                          call->timing = timing;
                          call->on_replies(std::move(replies), is_last);
                        });
}

}  // namespace driftless::latency
