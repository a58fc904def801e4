#include "replica/io/peer_links.h"

namespace driftless {
namespace {

// A batch is closed when it has reached this size, far below the limit of an RPC frame.
constexpr size_t kBatchSizeBytes = size_t{1} << 20;

}  // namespace

void PeerLinks::enqueue(OutgoingMessage outgoing) {
  Lane& lane = outgoing.message.has_append_request() ? appends_ : signals_;
  lane.pending[outgoing.node].push_back(std::move(outgoing.message));
}

void PeerLinks::flush(const ClusterView& view) {
  flush_lane(signals_, view);
  flush_lane(appends_, view);
}

void PeerLinks::flush_lane(Lane& lane, const ClusterView& view) {
  for (auto& [node, messages] : std::exchange(lane.pending, {})) {
    const proto::Member* peer = view.find_member(node);
    for (auto message = messages.begin(); peer != nullptr && message != messages.end();) {
      proto::ReplicationBatch batch;
      batch.set_sender_node(node_name_);
      for (size_t size_bytes = 0; message != messages.end() && size_bytes < kBatchSizeBytes; ++message) {
        size_bytes += message->has_append_request() ? message->ByteSizeLong() : 0;
        *batch.add_messages() = std::move(*message);
      }
      lane.client.send(get_peer_address(*peer), batch);
    }
  }
}

}  // namespace driftless
