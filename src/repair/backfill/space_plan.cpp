#include "repair/backfill/space_plan.h"

#include <algorithm>

#include "drift/embedder_registry.h"

namespace driftless {

std::optional<proto::LogRecord> plan_space_change(const proto::ShardState& shard,
                                                  const proto::SpaceSettings& settings,
                                                  absl::FunctionRef<bool(SpaceId)> is_model_ready) {
  const auto contains_space = [](const auto& entries, uint64_t space) {
    return std::ranges::any_of(entries, [&](const auto& entry) { return entry.space() == space; });
  };
  if (settings.revision() < shard.settings_revision()) {
    return std::nullopt;  // An earlier primary had newer settings.
  }
  proto::LogRecord record;
  // The previous space is only kept: a shard that lacks it would never be queried in it.
  for (const proto::ModelReference* model : {&settings.active(), &settings.target()}) {
    if (model->space() != 0 && !contains_space(shard.open_spaces(), model->space()) &&
        is_model_ready(SpaceId{model->space()})) {
      record.mutable_open_space()->set_space(model->space());
      record.mutable_open_space()->set_bundle_digest(model->bundle_digest());
      record.mutable_open_space()->set_settings_revision(settings.revision());
      return record;
    }
  }
  if (!contains_space(shard.open_spaces(), settings.active().space())) {
    return std::nullopt;
  }
  for (const proto::SpaceState& open_space : shard.open_spaces()) {
    if (!contains_space(list_models(settings), open_space.space())) {
      record.mutable_retire_space()->set_space(open_space.space());
      record.mutable_retire_space()->set_settings_revision(settings.revision());
      return record;
    }
  }
  return std::nullopt;
}

}  // namespace driftless
