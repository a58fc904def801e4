// Makes the nodes that vote on the API keys follow the nodes that host replicas.
#pragma once

#include <set>

#include "gateway/access/key_poller.h"

namespace driftless {

// A change has two steps, as in joint consensus. First the new set is added as next_names. It replaces the
// old set once a majority of both has stored the whole table. Any gateway may take either step. Use it on the
// poller's thread.
class KeyVoterUpdater {
 public:
  KeyVoterUpdater(KeyReplica& keys, KeyPoller& poller) : keys_(keys), poller_(poller) {}

  // Call it with every view, in order.
  void apply_view(const ClusterViewPointer& view);
  // Takes the steps that are due, unless another call is taking them, and returns whether it took any. Call
  // it periodically, since a step that fails is not repeated.
  Task<bool> update_voters();

 private:
  // Returns whether it has changed the voters.
  Task<bool> take_step();

  KeyReplica& keys_;
  KeyPoller& poller_;
  std::set<std::string> host_names_;
  // The stopped nodes that the operator has removed or declared lost. They confirm no lease any more.
  std::set<std::string> removed_names_;
  bool is_updating_ = false;
};

}  // namespace driftless
