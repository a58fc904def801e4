#include "access/named_wall.h"

#include <algorithm>

#include "access/wall_definition.h"
#include "common/json.h"
#include "query/filter_binding.h"

namespace driftless {

namespace {

namespace json = boost::json;

// Returns the operand of the first condition that accepts a list of values, or null.
json::value* find_value_list(json::value& filter) {
  json::value* list = nullptr;
  visit_conditions(filter, [&](std::string_view /*field*/, json::value& operand) {
    for (auto& [name, value] : expand_operators(operand)) {
      list = list == nullptr && (name == "any_of" || name == kAnySpellingOperator) ? &value : list;
    }
  });
  return list;
}

NamedWall::FilterParts split_filter(json::value filter) {
  json::value* list = find_value_list(filter);
  if (list == nullptr) {
    return {.prefix = format_json(filter)};
  }
  const std::string values =
      format_json(json::array(view_elements(*list).begin(), view_elements(*list).end()));
  *list = json::array(1, 0);
  const std::string other_text = format_json(filter);
  *list = json::array();
  const std::string text = format_json(filter);
  const size_t offset = std::ranges::mismatch(text, other_text).in1 - text.begin();
  return {text.substr(0, offset), values.substr(1, values.size() - 2), text.substr(offset)};
}

}  // namespace

NamedWall::NamedWall(proto::WallRecord record, bool is_widened)
    : is_allow_only_(record.is_allow_only() && !record.is_deleted()),
      denies_group_(!record.is_allow_only() && !record.is_deleted() &&
                    std::ranges::any_of(
                        record.principals(),
                        [](const std::string& principal) { return principal.starts_with(kGroupPrincipal); })),
      principal_mask_((record.is_deleted() ? 0 : compute_principal_mask(record.principals())) |
                      (denies_group_ ? compute_principal_mask(std::array{kUnknownGroupPrincipal}) : 0)),
      record_(std::move(record)) {
  Result<json::value> bound = bind_wall_filter(record_);
  if (!bound) {
    return;
  }
  visit_conditions(*bound, [&](std::string_view name, json::value& operand) {
    fields_.push_back(WallField::describe_condition(name, operand));
  });
  json::value marked = mark_hiding_conditions(std::move(*bound));
  if (is_widened) {
    marked = widen_wall_conditions(std::move(marked));
  }
  filter_ = parse_filter_text(format_json(marked)).value_or(Filter());
}

bool NamedWall::excludes_viewer(const Viewer& viewer) const {
  const bool is_listed = std::ranges::any_of(viewer.principals, [&](const std::string& principal) {
    return (denies_group_ && principal == kUnknownGroupPrincipal) ||
           std::binary_search(
               record_.principals().begin(), record_.principals().end(),
               record_.is_allow_only() ? std::string_view(principal) : remove_alias_mark(principal));
  });
  return record_.is_allow_only() ? !is_listed && !viewer.is_admin : is_listed;
}

const NamedWall::FilterParts& NamedWall::get_filter_parts() const {
  std::call_once(parts_flag_, [this] {
    parts_ =
        std::make_unique<const FilterParts>(split_filter(bind_wall_filter(record_).value_or(json::object())));
  });
  return *parts_;
}

Result<json::value> bind_wall_filter(const proto::WallRecord& record) {
  Result<json::value> filter = parse_json(record.filter());
  if (filter && !record.field_types().empty()) {
    const json::value types = parse_json(record.field_types()).value_or(nullptr);
    DRIFTLESS_RETURN_IF_ERROR(serialize_field_types(types));
    add_field_types(*filter, types.get_object());
  }
  return filter;
}

bool have_same_definition(const proto::WallRecord& first, const proto::WallRecord& second) {
  return first.is_deleted() == second.is_deleted() && first.filter() == second.filter() &&
         first.field_types() == second.field_types() && first.is_allow_only() == second.is_allow_only() &&
         std::ranges::equal(first.principals(), second.principals());
}

}  // namespace driftless
