#include "replication/epoch_floors.h"

#include <algorithm>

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

proto::ReadFloorsResponse answer_floor_read(const proto::ReadFloorsRequest& request,
                                            const proto::EpochFloorTable& table, Epoch history) {
  proto::ReadFloorsResponse response;
  response.mutable_version()->set_history(to_underlying(history));
  response.mutable_version()->set_position(table.position());
  if (Epoch{request.known_version().history()} != history ||
      request.known_version().position() != table.position()) {
    *response.mutable_epochs() = select_known_floors(table, history).epochs();
  }
  return response;
}

}  // namespace driftless
