#include "gateway/changes/metadata_update.h"

#include <set>

#include "access/wall_guard.h"
#include "common/json.h"
#include "common/passages/document_id.h"
#include "query/filter_cost.h"

namespace driftless {
namespace {

namespace json = boost::json;

using FieldSet = std::set<std::string>;  // From encode_field().

Status add_field(std::string_view field, FieldSet& fields) {
  if (field == kDocumentField) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an update cannot change the field document, which holds the document's id");
  }
  if (!fields.insert(encode_field(field)).second) {
    return make_error(ErrorCode::kInvalidArgument, "the field \"{}\" occurs twice in set and remove",
                      abbreviate_text(field, 80));
  }
  return {};
}

}  // namespace

Result<ParsedUpdate> parse_metadata_update(const json::object& fields, const WriteOrigin& origin) {
  proto::MetadataUpdate update;
  if (const json::value* assignments = fields.if_contains("set")) {
    const Result<std::string> metadata = serialize_metadata(*assignments, origin.date_order);
    if (!metadata) {
      return make_error(metadata.error().code, "set is invalid: {}", metadata.error().message);
    }
    update.set_assignments(*metadata);
  }
  FieldSet changed_fields;
  for (const json::key_value_pair& member : parse_metadata(update.assignments())) {
    DRIFTLESS_RETURN_IF_ERROR(add_field(member.key(), changed_fields));
  }
  if (const json::value* removals = fields.if_contains("remove")) {
    if (!removals->is_array() || !std::ranges::all_of(removals->get_array(), &json::value::is_string)) {
      return make_error(ErrorCode::kInvalidArgument, "remove is {}: expected a list of field names",
                        abbreviate_json(*removals));
    }
    DRIFTLESS_RETURN_IF_ERROR(check_decomposed_length("remove", *removals));
    for (const json::value& field : removals->get_array()) {
      DRIFTLESS_RETURN_IF_ERROR(add_field(field.get_string(), changed_fields));
      update.add_removed_fields(std::string(field.get_string()));
    }
  }
  if (changed_fields.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "an update needs at least one field in set or remove");
  }
  WallGuard* guard = origin.caller.wall_guard.get();
  Status wall_status =
      guard != nullptr ? guard->check_update(update.assignments(), changed_fields) : Status();
  if (guard != nullptr && wall_status) {
    wall_status = guard->protect_update(update.assignments(), changed_fields).map([&](std::string filter) {
      update.set_wall_filter(std::move(filter));
    });
  }
  return ParsedUpdate{std::move(update), std::move(wall_status)};
}

}  // namespace driftless
