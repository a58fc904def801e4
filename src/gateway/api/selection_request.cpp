#include "gateway/api/selection_request.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "common/hash.h"
#include "common/json.h"
#include "gateway/api/json_fields.h"
#include "gateway/api/migration_guard.h"
#include "gateway/schema/field_existence.h"
#include "gateway/schema/schema_access.h"
#include "query/filter_cost.h"
#include "words/text_conditions.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr size_t kCursorChecksumDigits = 16;

std::string encode_cursor(const Selection& selection, std::string_view position) {
  const std::string order = selection.order ? selection.order->SerializeAsString() : selection.group_field;
  const uint64_t checksum = order.empty() ? hash_bytes(position) : hash_bytes(position, hash_bytes(order));
  return absl::WebSafeBase64Escape(fmt::format("{:0{}x}{}", checksum, kCursorChecksumDigits, position));
}

Result<proto::ListOrder> parse_order(const json::value& value, FilterBinder& binder) {
  const json::object* members = is_json_object(value) ? &value.get_object() : nullptr;
  const json::value* field = members != nullptr ? members->if_contains("field") : &value;
  const json::value* direction = members != nullptr ? members->if_contains("direction") : nullptr;
  if (field == nullptr || !field->is_string() ||
      (direction != nullptr && *direction != "asc" && *direction != "desc") ||
      (members != nullptr && members->size() != (direction != nullptr ? 2 : 1))) {
    return make_error(
        ErrorCode::kInvalidArgument,
        R"(sort is {}: expected a field's name, or {{"field": NAME, "direction": "asc" or "desc"}})",
        abbreviate_json(value));
  }
  binder.mark_schema_used();
  const FieldType& type = binder.get_schema()->get_type(field->get_string());
  if (type.get_kind() == FieldKind::kUndeclared) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "sort names the field {}, which is not declared: set its type with `driftless schema set`, or "
        "omit sort for the order of IDs",
        abbreviate_json(*field));
  }
  proto::ListOrder order;
  order.set_field(binder.bind_grouping(field->get_string()));
  order.set_kind(std::string(type.get_kind_name()));
  order.set_format(type.get_format());
  order.set_is_descending(direction != nullptr && *direction == "desc");
  return order;
}

Status parse_field(std::string_view field, const json::value& value, const DateOrderRules& date_order,
                   FilterBinder& binder, Selection& selection) {
  if (field == "sort") {
    return parse_order(value, binder).map([&](proto::ListOrder order) {
      selection.order = std::move(order);
    });
  }
  if (field == "filter") {
    return binder.bind_filter(value, date_order).map([&](std::string text) {
      selection.requested_filter = std::move(text);
    });
  }
  if (field == "group_by" || field == "distinct") {
    if (!value.is_string() || value.get_string().empty() || value.get_string().size() > kMaxMetadataBytes) {
      return make_error(ErrorCode::kInvalidArgument, "{} is {}: expected the name of a metadata field", field,
                        abbreviate_json(value));
    }
    (field == "group_by" ? selection.group_field : selection.distinct_field) =
        binder.bind_grouping(value.get_string());
    selection.audit_fields.emplace_back(field, format_json(value));
    return {};
  }
  if (field == "highlight") {
    return parse_boolean_field(field, value).map([&](bool is_set) { selection.has_highlights = is_set; });
  }
  if (field == "dry_run" || field == "confirm") {
    return parse_boolean_field(field, value).map([&](bool is_set) {
      (field == "dry_run" ? selection.is_dry_run : selection.is_confirmed) = is_set;
    });
  }
  selection.other_fields[field] = value;
  return {};
}

Result<Selection> parse_body(const ApiRequest& request, std::span<const std::string_view> fields,
                             FilterBinder& binder) {
  const Result<json::value> body =
      parse_json(request.http.body.empty() ? std::string_view("{}") : request.http.body);
  DRIFTLESS_RETURN_IF_ERROR(body);
  if (!is_json_object(*body)) {
    return make_error(ErrorCode::kInvalidArgument, "the body is {}: expected an object with the field filter",
                      abbreviate_json(*body));
  }
  const Result<DateOrderRules> date_order =
      parse_date_order(join_header_values(request.http.headers, kDateOrderHeader));
  DRIFTLESS_RETURN_IF_ERROR(date_order);
  Selection selection;
  TextConditions text_conditions;
  for (const auto& [field, value] : body->get_object()) {
    if (std::ranges::count(fields, std::string_view(field)) == 0) {
      return make_error(ErrorCode::kInvalidArgument, "unknown field \"{}\": expected {}",
                        abbreviate_text(field, 80), fmt::join(fields, ", "));
    }
    if (!is_text_condition_field(field)) {
      DRIFTLESS_RETURN_IF_ERROR(value.is_null() ? Status()
                                                : parse_field(field, value, *date_order, binder, selection));
      continue;
    }
    DRIFTLESS_RETURN_IF_ERROR(parse_text_condition(field, value, text_conditions));
    selection.audit_fields.emplace_back(field, format_json(value));
  }
  selection.filter =
      attach_text_conditions(std::move(text_conditions),
                             combine_filters(selection.requested_filter, request.caller.mandatory_filter),
                             request.caller.mandatory_filter);
  selection.schema = binder.get_schema();
  if (request.caller.mandatory_filter.empty()) {
    selection.undeclared_fields = binder.get_undeclared_fields();
  }
  selection.audit_fields.emplace_back("filter",
                                      selection.requested_filter.empty() ? "{}" : selection.requested_filter);
  if (selection.is_dry_run) {
    selection.audit_fields.emplace_back("dry_run", "true");
  }
  return selection;
}

}  // namespace

Task<Result<Selection>> bind_selection(const GatewayContext& context, const ApiRequest& request,
                                       std::span<const std::string_view> fields) {
  const auto parse = [&](FilterBinder& binder) { return parse_body(request, fields, binder); };
  Result<Selection> selection =
      co_await parse_with_schema(context, estimate_filter_bytes(request.http.body), parse);
  if (selection && request.caller.audit) {
    for (const auto& [name, value] : std::exchange(selection->audit_fields, {})) {
      request.caller.audit->add_json(name, value);
    }
  }
  co_return selection.and_then([&](Selection& bound) {
    return check_phrases_are_decidable(context, bound.filter).map([&] { return std::move(bound); });
  });
}

Result<uint32_t> parse_page_limit(const Selection& selection, uint32_t default_limit, uint32_t max_limit) {
  const json::value* limit = selection.other_fields.if_contains("limit");
  return limit == nullptr ? default_limit : parse_integer_field("limit", *limit, 1, max_limit);
}

Result<std::string> parse_page_cursor(const Selection& selection) {
  const json::value* cursor = selection.other_fields.if_contains("cursor");
  if (std::string bytes;
      cursor == nullptr ||
      (cursor->is_string() && absl::WebSafeBase64Unescape(cursor->get_string().c_str(), &bytes) &&
       encode_cursor(selection, bytes.erase(0, kCursorChecksumDigits)) == cursor->get_string())) {
    return bytes;
  }
  return make_error(
      ErrorCode::kInvalidArgument, "cursor is {}: expected the next_cursor of a {}", abbreviate_json(*cursor),
      selection.group_field.empty() ? "list request with the same sort" : "count with the same group_by");
}

std::string format_next_cursor(const Selection& selection, std::string_view position) {
  return position.empty() ? "null" : fmt::format(R"("{}")", encode_cursor(selection, position));
}

Task<Result<Selection>> parse_selection(const GatewayContext& context, const ApiRequest& request,
                                        std::span<const std::string_view> fields) {
  Result<Selection> selection = co_await bind_selection(context, request, fields);
  if (!selection) {
    co_return selection;
  }
  const Status status =
      co_await check_fields_exist(context, list_unknown_fields(context, selection->undeclared_fields));
  co_return status.map([&] { return std::move(*selection); });
}

}  // namespace driftless
