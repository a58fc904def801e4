#include "gateway/routing/node_prober.h"

namespace driftless {
namespace {

// Also the timeout of a probe.
constexpr Duration kProbeInterval = std::chrono::seconds(1);

}  // namespace

NodeProber::NodeProber(EventLoop& loop, const RpcCredentials& credentials,
                       const TopologySource& topology_source)
    : loop_(loop), client_(loop, credentials), topology_source_(topology_source) {}

void NodeProber::start() {
  loop_.post([this] { probe_nodes(); });
}

void NodeProber::add_to_report(proto::MemberReport& report) const {
  const MutexLock lock(mutex_);
  *report.mutable_probes() = report_;
}

void NodeProber::probe_nodes() {
  AddressesByName nodes;
  if (const Result<TopologyPointer> topology = topology_source_.get_topology()) {
    for (const auto& [name, member] : (*topology)->view->members) {
      if (member.role() == proto::ROLE_NODE) {
        nodes[name] = member.address();
      }
    }
  }
  call_peers<proto::NodeProbeResponse>(
      client_, nodes, proto::NodeProbeRequest(), kProbeInterval,
      [this,
       next_time = Clock::now() + kProbeInterval](const RepliesByName<proto::NodeProbeResponse>& replies) {
        record_replies(replies);
        loop_.post_after(next_time - Clock::now(), [this] { probe_nodes(); });
      });
}

void NodeProber::record_replies(const RepliesByName<proto::NodeProbeResponse>& replies) {
  const MutexLock lock(mutex_);
  report_.Clear();
  for (const auto& [node, reply] : replies) {
    if (reply) {
      report_.set_has_reached_node(true);
    } else {
      report_.add_unreachable_nodes(node);
    }
  }
}

}  // namespace driftless
