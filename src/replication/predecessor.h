// Which earlier incarnation a replica reports to the controller.
#pragma once

#include <string_view>

#include "proto/replication.pb.h"

namespace driftless {

// inherited is the predecessor that owner has reported. If that is the node's in-sync incarnation in
// activated, the result names it instead of owner. It has inherited's evidence only if owner has recorded its
// shutdown: a copy of the directory then holds all that owner found and wrote.
proto::Predecessor select_predecessor(const proto::Predecessor& owner, proto::Predecessor inherited,
                                      const proto::ActivatedEpoch& activated, std::string_view node);

}  // namespace driftless
