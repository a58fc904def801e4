#include "access/wall.h"

#include <algorithm>

#include "common/hash.h"
#include "common/json.h"
#include "common/passages/document_id.h"
#include "common/unicode.h"
#include "schema/document_attributes.h"
#include "schema/document_source.h"
#include "schema/passage.h"

namespace driftless {
namespace {

namespace json = boost::json;

std::set<std::string> list_changed_names(const WallFieldChange& change) {
  const json::object before = parse_metadata(change.before);
  const json::object after = parse_metadata(change.after);
  std::set<std::string> folded_names;
  for (const auto& [metadata, other] : {std::pair(&before, &after), std::pair(&after, &before)}) {
    for (const auto& [name, value] : *metadata) {
      if (const json::value* other_value = other->if_contains(name);
          other_value == nullptr || *other_value != value) {
        folded_names.insert(fold_field_name(name));
        if (name == kAttachmentField) {
          folded_names.emplace(kDocumentField);
        }
      }
    }
  }
  return folded_names;
}

}  // namespace

WallField WallField::describe_condition(std::string_view name, const json::value& operand) {
  const json::object* operators = operand.if_object();
  return {normalize_text(name), operators != nullptr && (operators->contains(kDenyOperator) ||
                                                         operators->contains(kAnySpellingOperator))};
}

bool WallField::has_name(std::string_view other_name) const {
  return is_folded ? fold_field_name(other_name) == fold_field_name(name)
                   : normalize_text(other_name) == name;
}

WallCondition::WallCondition(WallField field, std::string filter_text)
    : field_(std::move(field)),
      folded_name_(fold_field_name(field_.name)),
      filter_text_(std::move(filter_text)) {}

const Result<Filter>& WallCondition::get_filter() const {
  std::call_once(compile_flag_, [this] {
    filter_ = parse_filter_text(filter_text_);
    is_compiled_ = true;
  });
  return filter_;
}

bool WallCondition::is_lifted(std::span<const FieldAttributes> before,
                              std::span<const FieldAttributes> after) const {
  const Result<Filter>& filter = get_filter();
  return !filter || (!filter->matches(before) && filter->matches(after));
}

Wall parse_wall(std::string_view filter_text) {
  Wall wall;
  const json::value filter =
      widen_wall_conditions(filter_text.empty() ? json::array() : parse_json(filter_text).value_or(nullptr));
  if (!std::ranges::all_of(view_elements(filter), is_json_object)) {
    return {std::make_shared<WallCondition>(WallField(), format_json(filter))};
  }
  for (const json::value& element : view_elements(filter)) {
    for (const auto& [name, operators] : element.as_object()) {
      json::object condition;
      condition[name] = operators;
      wall.push_back(std::make_shared<WallCondition>(WallField::describe_condition(name, operators),
                                                     format_json(condition)));
    }
  }
  return wall;
}

KeyWall::KeyWall(std::string filter_text)
    : filter_text_(std::move(filter_text)),
      id_(encode_hex(compute_sha256(filter_text_).substr(0, 16))),
      conditions_(parse_wall(filter_text_)) {}

bool KeyWall::is_compiled() const {
  return std::ranges::all_of(conditions_, &WallCondition::is_compiled);
}

WallSet::WallSet(std::span<const Wall* const> walls) {
  for (const Wall* wall : walls) {
    for (const auto& condition : *wall) {
      fields_.insert(condition->get_field());
      folded_names_->insert(condition->get_folded_name());
      conditions_[condition->get_folded_name()].insert(condition);
    }
  }
}

void WallSet::visit_conditions(absl::FunctionRef<void(const WallCondition&)> visit) const {
  for (const auto& [name, conditions] : conditions_) {
    for (const auto& condition : conditions) {
      visit(*condition);
    }
  }
}

const WallField* WallSet::find_lifted_field(const WallFieldChange& change,
                                            const WallSet* skipped_walls) const {
  const std::vector<FieldAttributes> before = extract_passage_attributes(change.passage_id, change.before);
  const std::vector<FieldAttributes> after = extract_passage_attributes(change.passage_id, change.after);
  for (const std::string& name : list_changed_names(change)) {
    if (!conditions_.contains(name)) {
      continue;
    }
    const auto* skipped_conditions = skipped_walls != nullptr && skipped_walls->conditions_.contains(name)
                                         ? &skipped_walls->conditions_.at(name)
                                         : nullptr;
    for (const auto& condition : conditions_.at(name)) {
      if ((skipped_conditions == nullptr || !skipped_conditions->contains(condition)) &&
          condition->is_lifted(before, after)) {
        return &condition->get_field();
      }
    }
  }
  return nullptr;
}

}  // namespace driftless
