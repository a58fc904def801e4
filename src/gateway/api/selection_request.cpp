#include "gateway/api/selection_request.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "common/hash.h"
#include "common/json.h"
#include "embedding/phrases/text_conditions.h"
#include "gateway/api/json_fields.h"
#include "gateway/documents/change_state.h"
#include "gateway/documents/filter_change.h"
#include "gateway/documents/partial_change.h"
#include "gateway/selection/change_guard.h"
#include "gateway/write/content_digest.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr size_t kCursorChecksumDigits = 16;

Result<std::string> parse_list_cursor(const json::value& cursor) {
  if (std::string bytes; cursor.is_string() &&
                         absl::WebSafeBase64Unescape(cursor.get_string().c_str(), &bytes) &&
                         format_list_cursor(bytes.erase(0, kCursorChecksumDigits)) == cursor.get_string()) {
    return bytes;
  }
  return make_error(ErrorCode::kInvalidArgument, "cursor is {}: expected the next_cursor of a list request",
                    abbreviate_json(cursor));
}

Status parse_field(std::string_view field, const json::value& value, Selection& selection) {
  if (field == "limit") {
    return parse_integer_field(field, value, 1, kMaxResultCount).map([&](uint32_t limit) {
      selection.limit = limit;
    });
  }
  if (field == "cursor") {
    return parse_list_cursor(value).map([&](const std::string& id) { selection.after_id = id; });
  }
  if (field == "filter") {
    return serialize_filter(value).map([&](const std::string& text) { selection.requested_filter = text; });
  }
  if (field == "dry_run" || field == "confirm") {
    return parse_boolean_field(field, value).map([&](bool is_set) {
      (field == "dry_run" ? selection.is_dry_run : selection.is_confirmed) = is_set;
    });
  }
  selection.other_fields[field] = value;
  return {};
}

// For a body that parse_selection accepts.
std::string describe_change_content(std::string_view body, const DateOrderRules& date_order) {
  return canonicalize_json(body) + describe_date_order_effect(date_order, [&](DateOrderRules rules) {
           json::object fields = parse_metadata(body);
           const json::value& assignments = fields["set"];
           const Result<std::string> metadata =
               assignments.is_null() ? "" : serialize_metadata(assignments, rules);
           // Like kUnspecified, kKeep adds no operand, but it gives the filter the form that the other orders
           // do.
           if (rules.default_order == DateOrder::kUnspecified) {
             rules.default_order = DateOrder::kKeep;
           }
           const std::string filter =
               apply_date_order_to_filter(serialize_filter(fields["filter"]).value_or(""), rules);
           return metadata.map(
               [&](const std::string& text) { return canonicalize_json(text) + canonicalize_json(filter); });
         });
}

}  // namespace

std::string format_list_cursor(std::string_view last_id) {
  return absl::WebSafeBase64Escape(
      fmt::format("{:0{}x}{}", hash_bytes(last_id), kCursorChecksumDigits, last_id));
}

Result<Selection> parse_selection(const ApiRequest& request, std::initializer_list<std::string_view> fields) {
  const Result<json::value> body =
      parse_json(request.http.body.empty() ? std::string_view("{}") : request.http.body);
  DRIFTLESS_RETURN_IF_ERROR(body);
  if (!is_json_object(*body)) {
    return make_error(ErrorCode::kInvalidArgument, "the body is {}: expected an object with the field filter",
                      abbreviate_json(*body));
  }
  Selection selection;
  TextConditions text_conditions;
  for (const auto& [field, value] : body->get_object()) {
    if (std::ranges::count(fields, std::string_view(field)) == 0) {
      return make_error(ErrorCode::kInvalidArgument, "unknown field \"{}\": expected {}",
                        abbreviate_text(field, 80), fmt::join(fields, ", "));
    }
    if (!is_text_condition_field(field)) {
      DRIFTLESS_RETURN_IF_ERROR(value.is_null() ? Status() : parse_field(field, value, selection));
      continue;
    }
    DRIFTLESS_RETURN_IF_ERROR(parse_text_condition(field, value, text_conditions));
    if (request.caller.audit) {
      request.caller.audit->add_json(field, format_json(value));
    }
  }
  const Result<DateOrderRules> date_order =
      parse_date_order(join_header_values(request.http.headers, kDateOrderHeader));
  DRIFTLESS_RETURN_IF_ERROR(date_order);
  selection.requested_filter = apply_date_order_to_filter(std::move(selection.requested_filter), *date_order);
  selection.filter = attach_text_conditions(
      text_conditions, combine_filters(selection.requested_filter, request.caller.mandatory_filter));
  if (request.caller.audit) {
    request.caller.audit->add_json("filter",
                                   selection.requested_filter.empty() ? "{}" : selection.requested_filter);
    if (selection.is_dry_run) {
      request.caller.audit->add_json("dry_run", "true");
    }
  }
  return selection;
}

Result<Selection> parse_change(const GatewayContext& context, const ApiRequest& request,
                               std::initializer_list<std::string_view> fields) {
  Result<Selection> selection = parse_selection(request, fields);
  DRIFTLESS_RETURN_IF_ERROR(selection);
  Result<WriteTargets> targets =
      WriteTargets::create(context, selection->requested_filter, request.caller.mandatory_filter);
  DRIFTLESS_RETURN_IF_ERROR(targets);
  selection->targets.emplace(std::move(*targets));
  const Result<WriteOrigin> origin = parse_write_origin(request);
  DRIFTLESS_RETURN_IF_ERROR(origin);
  // No body is valid for both an update and a delete.
  if (!selection->is_dry_run) {
    selection->change_id =
        compute_change_id(*origin, "filter", describe_change_content(request.http.body, origin->date_order));
  }
  return selection;
}

Task<Result<std::optional<std::string>>> review_change(const GatewayContext& context,
                                                       const ApiRequest& request, const Selection& selection,
                                                       const MetadataChange* metadata_change,
                                                       std::string_view count_field) {
  if (selection.requested_filter.empty()) {
    co_return make_error(ErrorCode::kInvalidArgument, "filter is empty: expected at least one condition");
  }
  // It must be recorded even if the original would be refused at present.
  if (is_cancellation(request) && !selection.is_dry_run) {
    co_return std::optional<std::string>();
  }
  Result<std::optional<std::string>> mistake;
  if (!selection.is_confirmed) {
    mistake =
        co_await find_likely_mistake(context, selection.requested_filter, request.caller.mandatory_filter);
  }
  if (!mistake || (!*mistake && !selection.is_dry_run && !selection.targets->can_be_undecided())) {
    co_return mistake;
  }
  // Asked after the checks, because a concurrent attempt may be what has made them fail.
  if (const Result<bool> is_repeated = co_await has_earlier_attempt(context, selection.change_id);
      !is_repeated || *is_repeated) {
    co_return is_repeated.map([](bool) { return std::optional<std::string>(); });
  }
  const Result<uint64_t> match_count = co_await selection.targets->count_targets();
  if (!match_count) {
    co_return tl::unexpected(match_count.error());
  }
  if (selection.is_dry_run) {
    if (!*mistake) {
      mistake = co_await find_partial_change(context, request, *selection.targets, metadata_change);
    }
    if (!mistake) {
      co_return mistake;
    }
    if (const std::optional<std::string>& refusal = *mistake; refusal && request.caller.audit) {
      request.caller.audit->add_string("refusal", *refusal);
    }
    co_return format_json(json::object{{count_field, *match_count},
                                       {"dry_run", true},
                                       {"refusal", *mistake ? json::value(**mistake) : json::value()}});
  }
  if (!*mistake) {
    co_return mistake;
  }
  co_return make_error(ErrorCode::kInvalidArgument,
                       "{}. Nothing was changed. The filter matches {} passages; if it is right, repeat the "
                       "request with \"confirm\": true (--confirm)",
                       **mistake, *match_count);
}

}  // namespace driftless
