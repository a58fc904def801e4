// Decides which log record brings a shard's open spaces closer to the operator's settings.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "common/types.h"
#include "proto/drift.pb.h"
#include "proto/storage.pb.h"

namespace driftless {

// Returns the next OpenSpace or RetireSpace record for the primary to propose, if any. A space is opened
// only if is_model_ready accepts it, because every later write has to be checked in it.
std::optional<proto::LogRecord> plan_space_change(const proto::ShardState& shard,
                                                  const proto::SpaceSettings& settings,
                                                  absl::FunctionRef<bool(SpaceId)> is_model_ready);

}  // namespace driftless
