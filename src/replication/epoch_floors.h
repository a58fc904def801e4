// The floor shard's table of epoch floors, as pure functions. See docs/internals/unfenced-scans.md.
#pragma once

#include <optional>
#include <span>

#include "proto/epoch_floor.pb.h"
#include "replication/types.h"

namespace driftless {

// Returns a number that rises whenever the shard's log may have lost committed entries.
Epoch get_history(const proto::ShardConfiguration& configuration);

// Returns zero if floors has none for the shard.
Epoch get_floor(const proto::EpochFloors& floors, ShardId shard);

// Applies the log entry at position. No number ever falls, so a delayed or duplicated update is harmless.
void apply_floor_update(const proto::EpochFloors& update, LogPosition position,
                        proto::EpochFloorTable& table);

// Leaves out the floors that were last requested in an earlier history, because higher ones may be lost.
proto::EpochFloors select_known_floors(const proto::EpochFloorTable& table, Epoch history);

// Whether no floor of request is above the one in floors.
bool covers_floors(const proto::EpochFloors& floors, const proto::EpochFloors& request);

// Whether the log entry has a LogRecord.epoch_floors. It parses nothing.
bool is_floor_update(const LogEntryPointer& entry);

// Returns `table` with the updates among `entries`, committed or not, or nothing if one cannot be parsed.
// They are the end of a log whose last position is last_position.
std::optional<proto::EpochFloorTable> add_logged_updates(proto::EpochFloorTable table,
                                                         std::span<const LogEntryPointer> entries,
                                                         LogPosition last_position);

// For an in-sync replica of the floor shard whose table has all updates in its log, or that has run a fence.
proto::ReadFloorsResponse answer_floor_read(const proto::ReadFloorsRequest& request,
                                            const proto::EpochFloorTable& table,
                                            const proto::ShardConfiguration& configuration,
                                            Incarnation incarnation);

}  // namespace driftless
