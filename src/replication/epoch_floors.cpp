#include "replication/epoch_floors.h"

#include <algorithm>

#include "proto/storage.pb.h"
#include "replication/configuration.h"

namespace driftless {

Epoch get_history(const proto::ShardConfiguration& configuration) {
  return configuration.recoveries().empty() ? Epoch{} : Epoch{configuration.recoveries().rbegin()->epoch()};
}

Epoch get_floor(const proto::EpochFloors& floors, ShardId shard) {
  const auto index = static_cast<int>(to_underlying(shard));
  return Epoch{index < floors.epochs_size() ? floors.epochs(index) : 0};
}

void apply_floor_update(const proto::EpochFloors& update, LogPosition position,
                        proto::EpochFloorTable& table) {
  const int shard_count = std::max(table.epochs_size(), update.epochs_size());
  table.mutable_epochs()->Resize(shard_count, 0);
  table.mutable_histories()->Resize(shard_count, 0);
  for (int shard = 0; shard < update.epochs_size(); ++shard) {
    if (update.epochs(shard) != 0) {
      table.set_epochs(shard, std::max(table.epochs(shard), update.epochs(shard)));
      table.set_histories(shard, std::max(table.histories(shard), update.history()));
    }
  }
  table.set_position(to_underlying(position));
}

proto::EpochFloors select_known_floors(const proto::EpochFloorTable& table, Epoch history) {
  proto::EpochFloors floors;
  floors.set_history(to_underlying(history));
  for (int shard = 0; shard < table.epochs_size(); ++shard) {
    floors.add_epochs(Epoch{table.histories(shard)} >= history ? table.epochs(shard) : 0);
  }
  return floors;
}

bool covers_floors(const proto::EpochFloors& floors, const proto::EpochFloors& request) {
  for (uint32_t shard = 0; const uint64_t epoch : request.epochs()) {
    if (Epoch{epoch} > get_floor(floors, ShardId{shard++})) {
      return false;
    }
  }
  return true;
}

bool is_floor_update(const LogEntryPointer& entry) {
  // The tag of the record's only field, which is length-delimited.
  static_assert(proto::LogRecord::kEpochFloorsFieldNumber < 16);
  return entry->payload().starts_with(static_cast<char>(proto::LogRecord::kEpochFloorsFieldNumber << 3 | 2));
}

std::optional<proto::EpochFloorTable> add_logged_updates(proto::EpochFloorTable table,
                                                         std::span<const LogEntryPointer> entries,
                                                         LogPosition last_position) {
  for (const LogEntryPointer& entry : entries) {
    if (!is_floor_update(entry)) {
      continue;
    }
    proto::LogRecord record;
    if (!record.ParseFromString(entry->payload())) {
      return std::nullopt;
    }
    apply_floor_update(record.epoch_floors(), last_position, table);
  }
  return table;
}

proto::ReadFloorsResponse answer_floor_read(const proto::ReadFloorsRequest& request,
                                            const proto::EpochFloorTable& table,
                                            const proto::ShardConfiguration& configuration,
                                            Incarnation incarnation) {
  const uint64_t activated_epoch = configuration.activated().epoch();
  proto::ReadFloorsResponse response;
  response.mutable_version()->set_activated_epoch(activated_epoch);
  response.mutable_version()->set_position(table.position());
  response.set_incarnation(incarnation);
  response.set_required_count(compute_majority(configuration.activated().members()));
  if (request.known_version().activated_epoch() != activated_epoch ||
      request.known_version().position() < table.position()) {
    const auto own_index = static_cast<int>(configuration.shard());
    *response.mutable_epochs() = select_known_floors(table, get_history(configuration)).epochs();
    response.mutable_epochs()->Resize(std::max(response.epochs_size(), own_index + 1), 0);
    response.set_epochs(own_index, activated_epoch);
  }
  return response;
}

}  // namespace driftless
