// The refusal of a write that adds data to a shard with ShardAssignment.is_disk_full.
#pragma once

#include <string_view>

#include "common/result.h"
#include "common/types.h"

namespace driftless {

inline constexpr std::string_view kFullDiskMessageSuffix =
    "are full, or its nodes lack memory, so it accepts only deletes";

inline tl::unexpected<Error> make_full_disk_error(ShardId shard) {
  return make_error(ErrorCode::kOverloaded, "the disks of shard {} {}", to_underlying(shard),
                    kFullDiskMessageSuffix);
}

inline bool is_full_disk_error(const Error& error) {
  return error.code == ErrorCode::kOverloaded && error.message.ends_with(kFullDiskMessageSuffix);
}

}  // namespace driftless
