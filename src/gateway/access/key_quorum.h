// Which replies of the nodes suffice for a key lease, and which for a change of the keys.
#pragma once

#include <set>

#include "gateway/access/key_poller.h"

namespace driftless {

// Needs half of each set of voters, whose tables are verified, or else all of it.
[[nodiscard]] Status check_read_quorum(const proto::KeyVoters& voters, const KeyPoll& poll);

// Needs more than half of each set of voters. Those of removed_names count as if they had replied.
[[nodiscard]] Status check_write_quorum(const proto::KeyVoters& voters, const KeyPoll& poll,
                                        const std::set<std::string>& removed_names = {});

}  // namespace driftless
