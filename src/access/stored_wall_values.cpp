#include "access/stored_wall_values.h"

#include <algorithm>

#include "common/hash.h"

namespace driftless {

ShardWallRules::ShardWallRules(const proto::WriteBatch& batch) {
  if (!batch.has_wall_protection()) {
    return;
  }
  const proto::WallProtection& protection = batch.wall_protection();
  is_caller_restricted_ = protection.is_caller_restricted();
  if (!protection.allows_removal()) {
    removal_ = protection.is_strict() || protection.tracks_deletions() ? WallRemoval::kRefuse
                                                                       : WallRemoval::kRefuseOmission;
  }
  if (!protection.covers_all_fields()) {
    fields_.emplace(protection.folded_field_names().begin(), protection.folded_field_names().end());
  }
}

tl::expected<proto::WallVerdict::Outcome, proto::StoredWallValues> ShardWallRules::find_outcome(
    const proto::Mutation& mutation, const StoredMetadata& stored) const {
  if (!is_active()) {
    return proto::WallVerdict::ADMITTED;
  }
  // A passage that is added to a document stays behind the document's walls.
  const std::optional<std::string_view> replaced =
      stored.passage || stored.document.empty() || stored.is_restored ? stored.passage
                                                                      : stored.document.front();
  const auto may_be_hidden = [&](std::string_view metadata) {
    return is_caller_restricted_ &&
           (mutation.is_delete() ||
            find_wall_field_change(fields_, WallRemoval::kStrict, metadata, mutation.metadata()));
  };
  if (!(stored.passage && may_be_hidden(*stored.passage)) &&
      std::ranges::none_of(stored.document, may_be_hidden) &&
      (mutation.is_delete() || !replaced ||
       !find_wall_field_change(fields_, removal_, *replaced, mutation.metadata()))) {
    return proto::WallVerdict::ADMITTED;
  }
  proto::StoredWallValues values;
  if (replaced) {
    values.set_replaced(select_wall_values(*replaced, fields_));
  }
  std::set<std::string> document_values;
  for (const std::string& metadata :
       stored.document.first(is_caller_restricted_ ? stored.document.size() : 0)) {
    document_values.insert(select_wall_values(metadata, fields_));
  }
  values.mutable_document()->Assign(document_values.begin(), document_values.end());
  const auto verdict = std::ranges::find(mutation.wall_verdicts(), compute_values_digest(values),
                                         &proto::WallVerdict::values_digest);
  if (verdict == mutation.wall_verdicts().end()) {
    return tl::unexpected(std::move(values));
  }
  return verdict->outcome();
}

proto::StoredWallValues ShardWallRules::predict_values(proto::StoredWallValues values,
                                                       std::string_view metadata) const {
  values.set_replaced(select_wall_values(metadata, fields_));
  if (values.document_size() == 1) {
    values.set_document(0, values.replaced());
  }
  return values;
}

std::string compute_values_digest(const proto::StoredWallValues& values) {
  // Compact JSON has no line feed.
  std::string text = values.has_replaced() ? values.replaced() : "-";
  for (const std::string& document_values : values.document()) {
    text.append(1, '\n').append(document_values);
  }
  return compute_sha256(text);
}

}  // namespace driftless
