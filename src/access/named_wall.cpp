#include "access/named_wall.h"

#include <algorithm>

#include "common/json.h"
#include "query/filter_binding.h"

namespace driftless {

namespace json = boost::json;

NamedWall::NamedWall(proto::WallRecord record) : record_(std::move(record)) {
  Result<json::value> bound = bind_wall_filter(record_);
  if (!bound) {
    return;
  }
  visit_conditions(*bound, [&](std::string_view name, json::value& operand) {
    fields_.push_back(WallField::describe_condition(name, operand));
  });
  filter_ = parse_filter_text(format_json(mark_hiding_conditions(std::move(*bound)))).value_or(Filter());
}

bool NamedWall::excludes_viewer(const Viewer& viewer) const {
  const bool is_listed = std::ranges::any_of(viewer.principals, [&](const std::string& principal) {
    return std::binary_search(record_.principals().begin(), record_.principals().end(), principal);
  });
  return record_.is_allow_only() ? !is_listed && !viewer.is_admin : is_listed;
}

Result<json::value> bind_wall_filter(const proto::WallRecord& record) {
  return parse_json(record.filter()).map([&](json::value filter) {
    if (const json::value types = parse_json(record.field_types()).value_or(nullptr); types.is_object()) {
      add_field_types(filter, types.get_object());
    }
    return filter;
  });
}

bool have_same_definition(const proto::WallRecord& first, const proto::WallRecord& second) {
  return first.is_deleted() == second.is_deleted() && first.filter() == second.filter() &&
         first.field_types() == second.field_types() && first.is_allow_only() == second.is_allow_only() &&
         std::ranges::equal(first.principals(), second.principals());
}

}  // namespace driftless
