#include "gateway/selection/metadata_change.h"

#include "common/json.h"
#include "common/passages/document_id.h"
#include "common/passages/filter_cost.h"

namespace driftless {

namespace json = boost::json;

Result<MetadataChange> MetadataChange::parse(const json::object& fields, const WriteOrigin& origin,
                                             const Schema& schema) {
  MetadataChange change;
  if (const json::value* assignments = fields.if_contains("set")) {
    const Result<std::string> metadata =
        serialize_metadata(*assignments, origin.date_order).and_then([&](std::string text) {
          return schema.check_assignments(text).map([&] { return std::move(text); });
        });
    if (!metadata) {
      return make_error(metadata.error().code, "set is invalid: {}", metadata.error().message);
    }
    change.assignments_ = parse_metadata(*metadata);
  }
  for (const json::key_value_pair& member : change.assignments_) {
    DRIFTLESS_RETURN_IF_ERROR(change.add_field(member.key()));
  }
  if (const json::value* removals = fields.if_contains("remove")) {
    if (!removals->is_array() || !std::ranges::all_of(removals->get_array(), &json::value::is_string)) {
      return make_error(ErrorCode::kInvalidArgument, "remove is {}: expected a list of field names",
                        abbreviate_json(*removals));
    }
    DRIFTLESS_RETURN_IF_ERROR(check_decomposed_length("remove", *removals));
    for (const json::value& field : removals->get_array()) {
      DRIFTLESS_RETURN_IF_ERROR(schema.check_removal(field.get_string()));
      DRIFTLESS_RETURN_IF_ERROR(change.add_field(field.get_string()));
    }
  }
  if (change.changed_fields_.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "an update needs at least one field in set or remove");
  }
  DRIFTLESS_RETURN_IF_ERROR(change.check_stays_visible(origin.caller.mandatory_filter));
  return change;
}

Result<std::string> MetadataChange::apply_to(const proto::StoredPassage& passage) const {
  json::object metadata;
  for (const auto& [field, value] : parse_metadata(passage.metadata())) {
    // An assigned field keeps its position, so that a repeated update yields the same text.
    if (assignments_.contains(field) || !changed_fields_.contains(encode_field(field))) {
      metadata[field] = value;
    }
  }
  for (const auto& [field, value] : assignments_) {
    metadata[field] = value;
  }
  std::string text = metadata.empty() ? "" : format_json(std::move(metadata));
  if (text.size() > kMaxMetadataBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the metadata of passage \"{}\" would have {} bytes, the limit is {} (16 KiB)",
                      passage.id(), text.size(), kMaxMetadataBytes);
  }
  return text;
}

Status MetadataChange::add_field(std::string_view field) {
  if (field == kDocumentField) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an update cannot change the field document, which holds the document's id");
  }
  if (!changed_fields_.insert(encode_field(field)).second) {
    return make_error(ErrorCode::kInvalidArgument, "the field \"{}\" occurs twice in set and remove",
                      abbreviate_text(field, 80));
  }
  return {};
}

// A target meets every condition before the change, and a condition depends only on its own fields.
Status MetadataChange::check_stays_visible(const std::string& mandatory_filter) const {
  Result<Filter> filter = parse_filter_text(mandatory_filter);
  DRIFTLESS_RETURN_IF_ERROR(filter);
  std::erase_if(filter->conditions, [&](const Condition& condition) {
    return std::ranges::none_of(changed_fields_,
                                [&](const std::string& field) { return condition.fields.contains(field); });
  });
  return check_metadata_visible(format_json(assignments_), *filter);
}

}  // namespace driftless
