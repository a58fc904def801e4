// The incarnations that may answer scans without a fence, and what an activation has to do about them.
#pragma once

#include "replication/log_survey.h"

namespace driftless {

// Adds the in-sync incarnations of current's epoch to the readers of next, an epoch that supersedes it. A
// restore of etcd may have lost the activation of current. If it has lost a later epoch, a reader without a
// node name stands for the members of that one.
void inherit_readers(const proto::ShardConfiguration& current, const LogSurvey& survey,
                     const ShardEvidence& evidence, proto::ShardConfiguration& next);

// Returns the readers that the activation of current would leave out of the in-sync set, except those that
// have reported its epoch, and so fence their scans.
std::vector<proto::ShardMember> list_uninformed_readers(const proto::ShardConfiguration& current,
                                                        const ReplicaReports& reports);

// Returns the last epoch that was activated without waiting for its floor, or zero. It may be stored by now.
Epoch get_owed_floor(const proto::ShardConfiguration& configuration);

// Replaces the readers of next, an activation, by the record of owed_floor, unless that is zero.
void reset_readers(Epoch owed_floor, proto::ShardConfiguration& next);

}  // namespace driftless
