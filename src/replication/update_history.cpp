#include "replication/update_history.h"

#include <algorithm>

#include "common/hash.h"
#include "common/json.h"
#include "schema/passage.h"

namespace driftless {
namespace {

constexpr int kFieldBucketCount = 64;
// Only updates that have failed on some shard stay unconfirmed.
constexpr int kMaxUnconfirmedUpdateCount = 512;

uint64_t compute_update_mask(const proto::MetadataUpdate& update) {
  WallFields fields(std::in_place);
  for (const auto& assignment : parse_metadata(update.assignments())) {
    fields->insert(fold_field_name(assignment.key()));
  }
  for (const std::string& name : update.removed_fields()) {
    fields->insert(fold_field_name(name));
  }
  return compute_field_mask(fields);
}

void add_unconfirmed_update(const std::string& change_id, uint64_t field_mask,
                            proto::UpdateHistory& history) {
  auto& updates = *history.mutable_unconfirmed_updates();
  if (std::ranges::count(std::as_const(updates), change_id, &proto::UnconfirmedUpdate::change_id) != 0) {
    return;
  }
  updates.DeleteSubrange(0, std::max(0, updates.size() + 1 - kMaxUnconfirmedUpdateCount));
  proto::UnconfirmedUpdate& update = *updates.Add();
  update.set_change_id(change_id);
  update.set_field_mask(field_mask);
}

}  // namespace

uint64_t compute_field_mask(const WallFields& fields) {
  if (!fields) {
    return UINT64_MAX;
  }
  uint64_t mask = 0;
  for (const std::string& folded_name : *fields) {
    mask |= uint64_t{1} << hash_bytes(folded_name) % kFieldBucketCount;
  }
  return mask;
}

void record_update_start(const std::string& change_id, const proto::FilterChangeStart& start,
                         proto::ShardState& state) {
  proto::UpdateHistory& history = *state.mutable_update_history();
  const uint64_t field_mask = compute_update_mask(start.definition().update());
  history.mutable_field_versions()->Resize(kFieldBucketCount, 0);
  for (int bucket = 0; bucket < kFieldBucketCount; ++bucket) {
    if ((field_mask >> bucket & 1) != 0) {
      history.set_field_versions(bucket, state.last_version());
    }
  }
  auto& updates = *history.mutable_unconfirmed_updates();
  updates.erase(std::remove_if(updates.begin(), updates.end(),
                               [&](const proto::UnconfirmedUpdate& update) {
                                 return std::ranges::count(start.confirmed_change_ids(),
                                                           update.change_id()) != 0;
                               }),
                updates.end());
  add_unconfirmed_update(change_id, field_mask, history);
}

void record_update_fence(const std::string& change_id, proto::ShardState& state) {
  add_unconfirmed_update(change_id, /*field_mask=*/0, *state.mutable_update_history());
}

Version find_last_update_version(const proto::ShardState& state, uint64_t field_mask) {
  Version last_version = 0;
  for (const Version version : state.update_history().field_versions()) {
    last_version = std::max(last_version, (field_mask & 1) != 0 ? version : 0);
    field_mask >>= 1;
  }
  return last_version;
}

proto::UpdateReport make_update_report(const proto::ShardState& state, uint64_t field_mask) {
  proto::UpdateReport report;
  report.set_last_update_version(find_last_update_version(state, field_mask));
  report.set_has_running_update(
      std::ranges::any_of(state.filter_changes(), [&](const proto::FilterChangeProgress& change) {
        return change.start_version() < report.last_update_version();
      }));
  for (const proto::UnconfirmedUpdate& update : state.update_history().unconfirmed_updates()) {
    if (update.field_mask() == 0) {
      report.add_fenced_change_ids(update.change_id());
    } else if ((update.field_mask() & field_mask) != 0) {
      report.add_unconfirmed_change_ids(update.change_id());
    }
  }
  return report;
}

}  // namespace driftless
