#include "replication/predecessor.h"

#include "replication/configuration.h"

namespace driftless {

proto::Predecessor select_predecessor(const proto::Predecessor& owner, proto::Predecessor inherited,
                                      const proto::ActivatedEpoch& activated, std::string_view node) {
  if (inherited.incarnation() == 0 || !is_in_sync(activated.members(), node, inherited.incarnation())) {
    return owner;
  }
  // This tells the planner no more than owner would. But the next process can inherit it after a shutdown.
  if (owner.state() != proto::Predecessor::STATE_SHUT_DOWN) {
    inherited.set_state(proto::Predecessor::STATE_UNKNOWN);
    inherited.set_is_copy(owner.is_copy());
    return inherited;
  }
  // A restart in the owner's directory is no copy. The owner's epoch has stored ShardMember.is_replaced.
  inherited.set_is_copy(inherited.is_copy() && owner.is_copy());
  return inherited;
}

}  // namespace driftless
