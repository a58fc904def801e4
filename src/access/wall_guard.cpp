#include "access/wall_guard.h"

#include "access/deleted_wall_values.h"
#include "access/file_line.h"
#include "access/stored_wall_values.h"
#include "access/wall_expansion.h"
#include "access/wall_update.h"
#include "common/cluster_version.h"
#include "common/json.h"
#include "common/passages/document_id.h"
#include "schema/document_attributes.h"
#include "schema/document_source.h"
#include "schema/passage.h"

namespace driftless {
namespace {

WallFields collect_wall_fields(const AllWalls& walls) {
  if (!walls.key_walls) {
    return std::nullopt;
  }
  WallFields fields = walls.key_walls->get_folded_names();
  for (const auto& [field, count] : walls.named_walls->get_fields()) {
    fields->insert(fold_field_name(field.name));
  }
  if (fields->contains(std::string(kDocumentField))) {
    fields->insert(fold_field_name(kAttachmentField));
  }
  return fields;
}

// Returns a field by which change takes a passage out of a wall, or null.
const WallField* find_lifted_field(const WallIndex& walls, const WallFieldChange& change) {
  const std::vector<FieldAttributes> before = extract_passage_attributes(change.passage_id, change.before);
  const std::vector<FieldAttributes> after = extract_passage_attributes(change.passage_id, change.after);
  const WallField* lifted_field = nullptr;
  const auto is_lifted = [&](const NamedWall& wall) {
    const std::vector<Condition>& conditions = wall.get_filter().conditions;
    const auto failed = std::ranges::find_if(
        conditions, [&](const Condition& condition) { return !condition.matches(after); });
    if (failed == conditions.end() || !wall.get_filter().matches(before)) {
      return false;
    }
    lifted_field = &*std::ranges::max_element(wall.get_fields(), {}, [&](const WallField& field) {
      return failed->fields.contains(encode_field(field.name));
    });
    return true;
  };
  return walls.has_anchored_wall(before, is_lifted) || walls.has_unanchored_wall(is_lifted) ? lifted_field
                                                                                            : nullptr;
}

Status check_visibility(bool is_visible) {
  return is_visible
             ? Status()
             : make_error(ErrorCode::kForbidden,
                          "metadata does not match the API key's filter, or a wall hides it from the caller");
}

}  // namespace

WallGuard::WallGuard(AllWalls walls, WallRemoval removal, std::shared_ptr<const Viewer> viewer)
    : walls_(std::move(walls)),
      removal_(removal),
      viewer_(std::move(viewer)),
      is_caller_restricted_(viewer_ && is_viewer_restricted(*viewer_, *walls_.named_walls)),
      wall_fields_(collect_wall_fields(walls_)) {}

const Visibility& WallGuard::get_visibility() {
  std::call_once(visibility_flag_,
                 [this] { visibility_ = std::make_shared<const Visibility>(viewer_, walls_.named_walls); });
  return *visibility_;
}

std::string WallGuard::reduce_passage_id(std::string_view passage_id) const {
  const std::optional<PassageLocation> location =
      wall_fields_ && wall_fields_->contains(kDocumentField) ? parse_passage_id(passage_id) : std::nullopt;
  return location ? format_passage_id({location->document_id}) : "";
}

bool WallGuard::may_change_passage(std::string_view passage_id, std::string_view stored_metadata) {
  if (!is_caller_restricted_) {
    return true;
  }
  std::pair values(reduce_passage_id(passage_id), select_wall_values(stored_metadata, wall_fields_));
  if (const MutexLock lock(mutex_); visible_values_.contains(values)) {
    return true;
  }
  if (!get_visibility().admits_metadata(values.first, values.second)) {
    return false;
  }
  const MutexLock lock(mutex_);
  visible_values_.insert(std::move(values));
  harmless_walls_.reset();
  return true;
}

Status WallGuard::check_new_metadata(std::string_view passage_id, std::string_view metadata) {
  return check_visibility(may_change_passage(passage_id, metadata));
}

Status WallGuard::check_update(std::string_view assignments, const std::set<std::string>& changed_fields) {
  return check_visibility(!is_caller_restricted_ ||
                          get_visibility().admits_update(assignments, changed_fields));
}

std::string WallGuard::expand_caller_walls() {
  std::string filter = is_caller_restricted_ ? expand_walls(get_visibility()) : "";
  const MutexLock lock(mutex_);
  has_expanded_walls_ = true;
  harmless_walls_.reset();
  return filter;
}

Result<std::string> WallGuard::protect_update(std::string_view assignments,
                                              const std::set<std::string>& changed_fields) {
  if (removal_ == WallRemoval::kAllow || !has_cluster_version(ClusterVersion::kRelease040)) {
    return "";
  }
  if (are_walls_unknown()) {
    return make_error(
        ErrorCode::kConflict,
        "the gateway cannot verify that it knows every wall: repeat the update once the gateway "
        "is ready, or pass --allow-wall-removal");
  }
  auto update = std::make_shared<const WallUpdate>(assignments, changed_fields);
  std::string filter = expand_lifted_walls(*update, *walls_.named_walls, *walls_.key_walls);
  const MutexLock lock(mutex_);
  update_ = std::move(update);
  return lifted_walls_ = std::move(filter);
}

Status WallGuard::check_file_fields(std::string_view line_metadata) const {
  if (are_walls_unknown()) {
    return make_error(ErrorCode::kConflict,
                      "the gateway cannot verify that it knows every wall: load the file again once the "
                      "gateway is ready, or pass --allow-wall-removal");
  }
  if (!walls_.key_walls) {
    return {};
  }
  boost::json::object metadata = parse_metadata(line_metadata);
  metadata[kDocumentField] = nullptr;
  metadata[kAttachmentField] = nullptr;
  std::set<std::string> missing_names;
  std::set<WallField> fields = walls_.key_walls->get_fields();
  for (const auto& [field, count] : walls_.named_walls->get_fields()) {
    fields.insert(field);
  }
  for (const WallField& field : fields) {
    if (std::ranges::none_of(metadata, [&](const auto& member) { return field.has_name(member.key()); })) {
      missing_names.insert(abbreviate_text(field.name, 80));
    }
  }
  if (missing_names.empty()) {
    return {};
  }
  return make_error(ErrorCode::kConflict, "{}", describe_missing_fields("a wall uses", missing_names));
}

Status WallGuard::check_replacement(std::string_view passage_id, std::string_view stored_metadata,
                                    std::string_view new_metadata) {
  std::optional<WallFieldChange> change =
      find_wall_field_change(get_wall_fields(), removal_, stored_metadata, new_metadata);
  if (!change) {
    return {};
  }
  if (!walls_.key_walls) {
    return tl::unexpected(make_wall_removal_error());
  }
  // Release 0.3.0 and a rename of the document keep a passage hidden only by its stored value of `document`.
  DRIFTLESS_RETURN_IF_ERROR(check_change(*change));
  change->passage_id = reduce_passage_id(passage_id);
  return change->passage_id.empty() ? Status() : check_change(std::move(*change));
}

Status WallGuard::check_change(WallFieldChange change) {
  if (const MutexLock lock(mutex_); accepted_changes_.contains(change)) {
    return {};
  }
  const WallField* field = find_lifted_field(*walls_.named_walls, change);
  field = field != nullptr ? field : walls_.key_walls->find_lifted_field(change);
  if (field != nullptr) {
    return tl::unexpected(make_wall_removal_error(field->name));
  }
  const MutexLock lock(mutex_);
  accepted_changes_.insert(std::move(change));
  return {};
}

Status WallGuard::check_creation(std::string_view routing_key, std::string_view record,
                                 std::string_view new_metadata) const {
  if (removal_ != WallRemoval::kAllow &&
      !repeats_deleted_wall_values(record, wall_fields_, routing_key, new_metadata)) {
    return tl::unexpected(make_wall_removal_error());
  }
  return {};
}

proto::WallVerdict WallGuard::decide_mutation(std::string_view passage_id,
                                              const proto::StoredWallValues& stored,
                                              std::optional<std::string_view> new_metadata) {
  proto::WallVerdict verdict;
  verdict.set_values_digest(compute_values_digest(stored));
  if (stored.has_replaced() && new_metadata && has_cluster_version(ClusterVersion::kRelease040)) {
    verdict.set_deleted_wall_values(
        hash_deleted_wall_values(wall_fields_, get_routing_key(passage_id), stored.replaced()));
  }
  if (!std::ranges::all_of(stored.document(),
                           std::bind_front(&WallGuard::may_change_passage, this, passage_id))) {
    verdict.set_outcome(proto::WallVerdict::DOCUMENT_HIDDEN);
  } else if (stored.has_replaced() && !may_change_passage(passage_id, stored.replaced())) {
    verdict.set_outcome(proto::WallVerdict::PASSAGE_HIDDEN);
  } else if (stored.has_replaced() && new_metadata &&
             !check_replacement(passage_id, stored.replaced(), *new_metadata)) {
    verdict.set_outcome(proto::WallVerdict::LIFTS_WALL);
  } else {
    verdict.set_outcome(proto::WallVerdict::ADMITTED);
  }
  return verdict;
}

bool WallGuard::is_caller_affected(const WallIndex& current) const {
  std::vector<const NamedWall*> new_walls;
  current.visit_records(
      [&](const NamedWall& wall) {
        const NamedWall* known = walls_.named_walls->find_record(wall.get_record().name());
        const bool was_applied =
            known != nullptr && known->excludes_viewer(*viewer_) && known->get_filter() == wall.get_filter();
        if (wall.excludes_viewer(*viewer_) && !was_applied) {
          new_walls.push_back(&wall);
        }
      },
      walls_.named_walls.get());
  if (new_walls.empty()) {
    return false;
  }
  const auto has_new_field = [&](const NamedWall* wall) {
    return std::ranges::any_of(wall->get_fields(), [&](const WallField& field) {
      return !wall_fields_->contains(fold_field_name(field.name));
    });
  };
  return !is_caller_restricted_ || has_expanded_walls_ || std::ranges::any_of(new_walls, has_new_field) ||
         std::ranges::any_of(visible_values_, [&](const auto& values) {
           const std::vector<FieldAttributes> fields =
               extract_passage_attributes(values.first, values.second);
           return std::ranges::any_of(
               new_walls, [&](const NamedWall* wall) { return wall->get_filter().matches(fields); });
         });
}

bool WallGuard::is_replacement_affected(const AllWalls& current) const {
  return !std::ranges::includes(*wall_fields_, *collect_wall_fields(current)) ||
         std::ranges::any_of(accepted_changes_, [&](const WallFieldChange& change) {
           return find_lifted_field(*current.named_walls, change) != nullptr ||
                  (current.key_walls != walls_.key_walls &&
                   current.key_walls->find_lifted_field(change, walls_.key_walls.get()) != nullptr);
         });
}

Status WallGuard::check_current_walls(const AllWalls& current, bool replaces_metadata) {
  if (!walls_.key_walls ||
      (current.key_walls == walls_.key_walls && current.named_walls == walls_.named_walls)) {
    return {};
  }
  const MutexLock lock(mutex_);
  if ((viewer_ && harmless_walls_ != current.named_walls && is_caller_affected(*current.named_walls)) ||
      (update_ && expand_lifted_walls(*update_, *current.named_walls, *current.key_walls) != lifted_walls_) ||
      (replaces_metadata && removal_ != WallRemoval::kAllow && is_replacement_affected(current))) {
    return make_error(ErrorCode::kConflict, "the API keys or walls changed while the request ran: repeat it");
  }
  harmless_walls_ = current.named_walls;
  return {};
}

Error make_wall_removal_error(std::string_view field) {
  constexpr std::string_view kAdvice =
      "lift the wall with --allow-wall-removal or the header Wall-Removal: allow";
  if (field.empty()) {
    return {
        ErrorCode::kConflict,
        fmt::format(
            "metadata omits or changes a field by which a wall may hide the stored passage or "
            "the deleted one with this ID, or the "
            "document has another version of its file or none, so this one may be behind a wall "
            "under another ID, or it is from an export or a list and this cluster has never had it: repeat "
            "the stored value, load the file itself, or {}",
            kAdvice)};
  }
  return {
      ErrorCode::kConflict,
      fmt::format("metadata omits or changes the field \"{}\", by which a wall may hide the stored passage: "
                  "repeat the stored value to keep it hidden, or {}",
                  abbreviate_text(field, 80), kAdvice)};
}

}  // namespace driftless
