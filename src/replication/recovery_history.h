// Maintains ShardConfiguration::recoveries, by which a returning replica tells whether its log has forked.
#pragma once

#include "replication/log_survey.h"

namespace driftless {

// Call it when `next` activates the epoch of `current`, of which survey has the reports. A recovery is never
// forgotten while one of its absent nodes may return with the entries that it dropped.
void update_recoveries(const proto::ShardConfiguration& current, const LogSurvey& survey,
                       proto::ShardConfiguration& next);

}  // namespace driftless
