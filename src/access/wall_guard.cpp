#include "access/wall_guard.h"

#include "access/file_line.h"
#include "access/wall.h"
#include "common/json.h"
#include "common/passages/document_id.h"
#include "schema/passage.h"

namespace driftless {

const WallFields& WallGuard::get_wall_fields() const {
  static const WallFields kAnyField;
  return walls_ ? walls_->get_folded_names() : kAnyField;
}

Status WallGuard::check_file_fields(std::string_view line_metadata) const {
  if (are_walls_unknown()) {
    return make_error(ErrorCode::kConflict,
                      "the gateway cannot verify that it knows every wall: load the file again once the "
                      "gateway is ready, or pass --allow-wall-removal");
  }
  if (!walls_) {
    return {};
  }
  boost::json::object metadata = parse_metadata(line_metadata);
  metadata[kDocumentField] = nullptr;
  std::set<std::string> missing_names;
  for (const WallField& field : walls_->get_fields()) {
    if (std::ranges::none_of(metadata, [&](const auto& member) { return field.has_name(member.key()); })) {
      missing_names.insert(abbreviate_text(field.name, 80));
    }
  }
  if (missing_names.empty()) {
    return {};
  }
  return make_error(ErrorCode::kConflict, "{}", describe_missing_fields("a wall uses", missing_names));
}

Status WallGuard::check_replacement(std::string_view stored_metadata, std::string_view new_metadata) {
  std::optional<WallFieldChange> change =
      find_wall_field_change(get_wall_fields(), removal_, stored_metadata, new_metadata);
  if (!change) {
    return {};
  }
  if (!walls_) {
    return tl::unexpected(make_wall_removal_error());
  }
  if (const MutexLock lock(mutex_); accepted_changes_.contains(*change)) {
    return {};
  }
  if (const WallField* field = walls_->find_lifted_field(*change)) {
    return tl::unexpected(make_wall_removal_error(field->name));
  }
  const MutexLock lock(mutex_);
  accepted_changes_.insert(std::move(*change));
  return {};
}

Status WallGuard::check_current_walls(const WallSet& current_walls) const {
  if (!walls_ || walls_.get() == &current_walls || removal_ == WallRemoval::kAllow) {
    return {};
  }
  const MutexLock lock(mutex_);
  if (!std::ranges::includes(*walls_->get_folded_names(), *current_walls.get_folded_names()) ||
      std::ranges::any_of(accepted_changes_, [&](const WallFieldChange& change) {
        return current_walls.find_lifted_field(change, walls_.get()) != nullptr;
      })) {
    return make_error(ErrorCode::kConflict, "the API keys changed while the request ran: repeat it");
  }
  return {};
}

Error make_wall_removal_error(std::string_view field) {
  return {
      ErrorCode::kConflict,
      fmt::format("metadata omits or changes {} by which a wall may hide the stored passage: repeat the "
                  "stored value to keep it hidden, or lift the wall with --allow-wall-removal or the "
                  "header Wall-Removal: allow",
                  field.empty() ? "a field" : fmt::format("the field \"{}\",", abbreviate_text(field, 80)))};
}

}  // namespace driftless
