#include "access/wall_reference.h"

#include <charconv>

#include "access/wall_table.h"
#include "common/json.h"
#include "query/filter_binding.h"

namespace driftless {
namespace {

namespace json = boost::json;

// A reference has the digest, the KeyWall's ID, the admin flag and the principals, with this between them.
constexpr char kSeparator = '\t';
constexpr std::string_view kAdminFlag = "admin";

// Without its mark and its line feed.
std::string_view get_content(std::string_view line) {
  return line.substr(1, line.size() - 2);
}

std::string_view take_part(std::string_view& rest) {
  const std::string_view part = rest.substr(0, rest.find(kSeparator));
  rest.remove_prefix(std::min(rest.size(), part.size() + 1));
  return part;
}

// Takes the first two parts, and checks that table has both. The result is null for a viewer without a
// KeyWall.
Result<std::shared_ptr<const KeyWall>> take_key_wall(std::string_view& rest, const WallTable& table) {
  const std::string_view digest_text = take_part(rest);
  uint64_t digest = 0;
  if (std::from_chars(digest_text.begin(), digest_text.end(), digest, 16).ec != std::errc()) {
    return make_error(ErrorCode::kInvalidArgument, "a reference to walls has no digest");
  }
  const std::string_view id = take_part(rest);
  std::shared_ptr<const KeyWall> key_wall = id.empty() ? nullptr : table.find_key_wall(id);
  if (!table.includes_state(digest) || (!id.empty() && !key_wall)) {
    return make_error(ErrorCode::kUnavailable, "the node has not received the gateway's walls yet");
  }
  return key_wall;
}

// Returns the operand if filter is one list of values, so that walls which differ only in it can be merged.
json::value* find_only_value_list(json::value& filter) {
  std::vector<json::value*> lists;
  size_t other_count = 0;
  visit_conditions(filter, [&](std::string_view /*field*/, json::value& operand) {
    for (auto& [name, value] : expand_operators(operand)) {
      if (name == "any_of" || name == kAnySpellingOperator) {
        lists.push_back(&value);
      } else if (name != kTypeOption && name != kFormatOption) {
        ++other_count;
      }
    }
  });
  return lists.size() == 1 && other_count == 0 ? lists.front() : nullptr;
}

// Its line is a JSON list of the filters that cover the hidden passages.
class ExpandedWallSource final : public RestrictionSource {
 public:
  bool is_ready(std::string_view /*line*/) const override { return false; }

  Status add_restriction(std::string_view line, Filter& filter) const override {
    const Result<json::value> filters = parse_json(get_content(line));
    DRIFTLESS_RETURN_IF_ERROR(filters);
    const auto walls = std::make_shared<WallIndex>();
    for (size_t index = 0; const json::value& covering_filter : view_elements(*filters)) {
      proto::WallRecord record;
      record.set_name(std::to_string(index++));
      record.set_filter(format_json(covering_filter));
      record.set_is_allow_only(true);
      walls->store_wall(std::make_shared<const NamedWall>(std::move(record)));
    }
    std::make_shared<const Visibility>(std::make_shared<const Viewer>(), walls)->restrict_filter(filter);
    return {};
  }
};

}  // namespace

std::string format_wall_reference(const Viewer& viewer, const WallIndex& walls) {
  if (!is_viewer_restricted(viewer, walls)) {
    return "";
  }
  std::string line = fmt::format("{1}{2:x}{0}{3}{0}{4}", kSeparator, kRestrictionMark, walls.get_digest(),
                                 viewer.key_wall ? std::string_view(viewer.key_wall->get_id()) : "",
                                 viewer.is_admin ? kAdminFlag : "");
  for (const std::string& principal : viewer.principals) {
    line.append(1, kSeparator).append(principal);
  }
  return line += '\n';
}

Result<ResolvedReference> resolve_wall_reference(std::string_view line, const WallTable& table) {
  std::string_view rest = get_content(line);
  return take_key_wall(rest, table).map([&](std::shared_ptr<const KeyWall> key_wall) {
    auto viewer = std::make_shared<Viewer>();
    viewer->key_wall = std::move(key_wall);
    viewer->is_admin = take_part(rest) == kAdminFlag;
    while (!rest.empty()) {
      viewer->principals.emplace_back(take_part(rest));
    }
    return ResolvedReference{std::move(viewer), table.get_index()};
  });
}

bool is_reference_compiled(std::string_view line, const WallTable& table) {
  std::string_view rest = get_content(line);
  const Result<std::shared_ptr<const KeyWall>> key_wall = take_key_wall(rest, table);
  return key_wall && (!*key_wall || (*key_wall)->is_compiled());
}

std::string expand_walls(const Visibility& visibility) {
  json::array filters;
  std::map<std::string, json::array> values_by_filter;  // By the filter without its values.
  visibility.get_walls().visit_records([&](const NamedWall& wall) {
    if (wall.get_record().is_deleted() || !wall.excludes_viewer(visibility.get_viewer())) {
      return;
    }
    json::value filter = bind_wall_filter(wall.get_record()).value_or(json::object());
    if (json::value* list = find_only_value_list(filter)) {
      const json::value values = std::exchange(*list, nullptr);
      std::ranges::copy(view_elements(values), std::back_inserter(values_by_filter[format_json(filter)]));
    } else {
      filters.push_back(std::move(filter));
    }
  });
  for (auto& [text, values] : values_by_filter) {
    filters.push_back(parse_json(text).value());
    *find_only_value_list(filters.back()) = std::move(values);
  }
  const std::shared_ptr<const KeyWall>& key_wall = visibility.get_viewer().key_wall;
  return (filters.empty() ? "" : fmt::format("{}{}\n", kRestrictionMark, format_json(std::move(filters)))) +
         (key_wall ? key_wall->get_filter_text() : "");
}

Result<Filter> parse_expanded_filter(std::string_view text) {
  const ExpandedWallSource source;
  return parse_filter_text(text, &source);
}

}  // namespace driftless
