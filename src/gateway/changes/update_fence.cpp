#include "gateway/changes/update_fence.h"

namespace driftless {

std::set<std::string> list_late_updates(std::set<std::string> started_ids,
                                        const proto::UpdateReport& read_shard) {
  for (const auto* known_ids : {&read_shard.unconfirmed_change_ids(), &read_shard.fenced_change_ids()}) {
    for (const std::string& id : *known_ids) {
      started_ids.erase(id);
    }
  }
  return started_ids;
}

proto::FilterChangeRecord make_fence_record(const std::string& change_id) {
  proto::FilterChangeRecord record;
  record.set_change_id(change_id);
  record.mutable_cancellation()->set_is_fence(true);
  return record;
}

}  // namespace driftless
