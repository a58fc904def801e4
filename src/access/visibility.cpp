#include "access/visibility.h"

#include <algorithm>

#include "schema/document_attributes.h"

namespace driftless {
namespace {

// Looking more up in each layout's filter index costs more than testing the rows that enter the top k.
constexpr size_t kMaxIndexedDenialIntervalCount = 64;

}  // namespace

bool is_viewer_restricted(const Viewer& viewer, const WallIndex& walls) {
  return viewer.key_wall || walls.may_exclude_viewer(viewer);
}

bool has_stricter_wall(const Viewer& viewer, const WallIndex& previous, const WallIndex& current) {
  if (previous.get_digest() == current.get_digest()) {
    return false;
  }
  const auto is_excluding = [&](const NamedWall* wall) {
    return wall != nullptr && !wall->get_record().is_deleted() && wall->excludes_viewer(viewer);
  };
  const auto is_stricter = [&](const NamedWall& wall) {
    const proto::WallRecord& record = wall.get_record();
    const NamedWall* replaced = previous.find_record(record.name());
    return is_excluding(&wall) &&
           (!is_excluding(replaced) || replaced->get_record().filter() != record.filter() ||
            replaced->get_record().field_types() != record.field_types());
  };
  bool is_found = false;
  current.visit_records([&](const NamedWall& wall) { is_found = is_found || is_stricter(wall); }, &previous);
  return is_found;
}

Visibility::Visibility(std::shared_ptr<const Viewer> viewer, WallIndexPointer walls)
    : viewer_(std::move(viewer)),
      walls_(std::move(walls)),
      principal_mask_(compute_principal_mask(viewer_->principals)) {
  if (viewer_->key_wall) {
    for (const auto& wall_condition : viewer_->key_wall->get_conditions()) {
      const Result<Filter>& filter = wall_condition->get_filter();
      hides_everything_ |= !filter;
      for (const Condition& condition :
           filter ? std::span(filter->conditions) : std::span<const Condition>()) {
        const bool is_long_denial =
            condition.negated && condition.intervals.size() > kMaxIndexedDenialIntervalCount;
        (is_long_denial ? long_denials_ : requirements_).push_back(&condition);
      }
    }
  }
  for (const Condition* denial : long_denials_) {
    fields_.push_back(&denial->fields);
  }
  if (!walls_->may_exclude_viewer(*viewer_)) {
    return;
  }
  for (const WallIndex::AnchorField& field : walls_->get_anchor_fields()) {
    fields_.push_back(&field.fields);
  }
  for (const NamedWall* wall : walls_->list_unanchored_walls(*viewer_)) {
    if (const std::vector<Condition>& conditions = wall->get_filter().conditions; conditions.size() == 1) {
      inverted_requirements_.push_back(&conditions.front());
    } else {
      unanchored_walls_.push_back(wall);
    }
  }
}

bool Visibility::admits_passage(std::span<const FieldAttributes> fields) const {
  const auto is_satisfied = [&](const Condition* condition) { return condition->matches(fields); };
  return !hides_everything_ && std::ranges::all_of(requirements_, is_satisfied) &&
         std::ranges::all_of(long_denials_, is_satisfied) &&
         std::ranges::none_of(inverted_requirements_, is_satisfied) &&
         std::ranges::none_of(unanchored_walls_,
                              [&](const NamedWall* wall) { return wall->get_filter().matches(fields); }) &&
         !walls_->has_anchored_wall(fields, [&](const NamedWall& wall) { return is_excluded_by(wall); });
}

bool Visibility::admits_metadata(std::string_view passage_id, std::string_view metadata) const {
  return admits_passage(extract_passage_attributes(passage_id, metadata));
}

bool Visibility::admits_update(std::string_view assignments,
                               const std::set<std::string>& changed_fields) const {
  const std::vector<FieldAttributes> fields = extract_attributes(assignments);
  const auto is_changed = [&](const Condition& condition) {
    return std::ranges::any_of(changed_fields,
                               [&](const std::string& field) { return condition.fields.contains(field); });
  };
  const auto is_violated = [&](const Condition* condition) {
    return is_changed(*condition) && !condition->matches(fields);
  };
  const auto hides_passage = [&](const NamedWall& wall) {
    return std::ranges::all_of(wall.get_filter().conditions, is_changed) && is_excluded_by(wall) &&
           wall.get_filter().matches(fields);
  };
  return std::ranges::none_of(requirements_, is_violated) &&
         std::ranges::none_of(long_denials_, is_violated) &&
         !walls_->has_anchored_wall(fields, hides_passage) && !walls_->has_unanchored_wall(hides_passage);
}

void Visibility::restrict_filter(Filter& filter) const {
  if (hides_everything_) {
    filter.conditions.emplace_back();
  }
  for (const Condition* requirement : requirements_) {
    filter.conditions.push_back(*requirement);
  }
  for (const Condition* inverse : inverted_requirements_) {
    filter.conditions.emplace_back(*inverse).negated = false;
  }
  if (!fields_.empty() || depends_on_every_passage()) {
    filter.conditions.push_back({.negated = true, .restriction = shared_from_this()});
  }
}

Restriction::Effect Visibility::find_effect(size_t field_index, std::string_view attribute) const {
  if (field_index < long_denials_.size()) {
    return long_denials_[field_index]->matches_attribute(attribute) ? Effect::kHides : Effect::kNone;
  }
  Effect effect = Effect::kNone;
  walls_->has_anchored_wall(
      walls_->get_anchor_fields()[field_index - long_denials_.size()], attribute,
      [&](const NamedWall& wall) {
        if (is_excluded_by(wall)) {
          effect = wall.get_filter().conditions.size() == 1 ? Effect::kHides : Effect::kDependsOnPassage;
        }
        return effect == Effect::kHides;
      },
      principal_mask_);
  return effect;
}

}  // namespace driftless
