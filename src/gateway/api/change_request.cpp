#include "gateway/api/change_request.h"

#include "access/wall_guard.h"
#include "common/cluster_version.h"
#include "common/hash.h"
#include "common/json.h"
#include "common/passages/document_id.h"
#include "common/random_id.h"
#include "gateway/api/selection_request.h"
#include "gateway/changes/change_coordinator.h"
#include "gateway/changes/metadata_update.h"
#include "gateway/schema/field_existence.h"
#include "gateway/schema/schema_access.h"
#include "gateway/selection/change_guard.h"
#include "gateway/write/content_digest.h"
#include "query/filter_cost.h"

namespace driftless {
namespace {

namespace json = boost::json;

using Refusal = std::optional<std::string>;

struct ChangeRoute {
  std::span<const std::string_view> fields;
  bool is_update = false;
  std::string_view count_field;  // Of the reply.
  std::string_view audit_field;
};

constexpr auto kDeleteFields = std::to_array<std::string_view>({"filter", "dry_run", "confirm"});
constexpr auto kUpdateFields =
    std::to_array<std::string_view>({"filter", "set", "remove", "dry_run", "confirm"});
constexpr ChangeRoute kDeleteRoute{kDeleteFields, false, "deleted_count", "deleted_ids"};
constexpr ChangeRoute kUpdateRoute{kUpdateFields, true, "updated_count", "updated_ids"};

struct ParsedChange {
  std::string change_id;
  proto::FilterChangeDefinition definition;
  bool has_one_condition = false;
  Status wall_status;
};

// For a body that is a JSON object. It does not depend on the schema, which may change before a retry.
std::string describe_change_content(std::string_view body, const DateOrderRules& date_order) {
  return canonicalize_json(body) + describe_date_order_effect(date_order, [&](const DateOrderRules& rules) {
           json::object fields = parse_metadata(body);
           const json::value& assignments = fields["set"];
           const Result<std::string> metadata =
               assignments.is_null() ? "" : serialize_metadata(assignments, rules);
           json::value& filter = fields["filter"];
           convert_operands(filter, rules);
           return metadata.map([&](const std::string& text) {
             return canonicalize_json(text) + canonicalize_json(format_json(filter));
           });
         });
}

// No body is valid for both an update and a delete, and no header value or key name contains a line feed.
std::string compute_change_id(const WriteOrigin& origin, std::string_view body) {
  if (origin.idempotency_key.empty()) {
    return generate_random_bytes(kRequestIdBytes);
  }
  return compute_sha256(fmt::format("change by filter\n{}\n{}\n{}", origin.caller.key_name,
                                    origin.idempotency_key, describe_change_content(body, origin.date_order)))
      .substr(0, kRequestIdBytes);
}

// Finds the one ID, if any, that a filter with converted operands requires the field `document` to equal.
void find_named_document(json::value filter, ParsedChange& change) {
  size_t condition_count = 0;
  visit_conditions(filter, [&](std::string_view field, json::value& operand) {
    const json::object& operators = expand_operators(operand);
    condition_count += operators.size();
    const json::value* values = field == kDocumentField ? operators.if_contains("any_of") : nullptr;
    if (values != nullptr && view_elements(*values).size() == 1) {
      const json::value& id = view_elements(*values).front();
      change.definition.set_document_id(id.is_string() ? std::string(id.get_string()) : format_json(id));
    }
  });
  change.has_one_condition = condition_count == 1;
}

proto::FilterChangeDefinition::Removal describe_removal(const WallGuard* guard) {
  proto::FilterChangeDefinition::Removal removal;
  if (guard != nullptr && has_cluster_version(ClusterVersion::kRelease040)) {
    const WallFields& fields = guard->get_wall_fields();
    removal.set_covers_all_fields(!fields);
    if (fields) {
      removal.mutable_folded_field_names()->Assign(fields->begin(), fields->end());
    }
  }
  return removal;
}

Result<ParsedChange> parse_change(const ApiRequest& request, const Selection& selection,
                                  const ChangeRoute& route) {
  const Result<WriteOrigin> origin = parse_write_origin(request);
  DRIFTLESS_RETURN_IF_ERROR(origin);
  ParsedChange change;
  if (route.is_update) {
    Result<ParsedUpdate> update = parse_metadata_update(selection.other_fields, *origin);
    DRIFTLESS_RETURN_IF_ERROR(update);
    *change.definition.mutable_update() = std::move(update->update);
    change.wall_status = std::move(update->wall_status);
  } else {
    *change.definition.mutable_removal() = describe_removal(request.caller.wall_guard.get());
  }
  if (selection.requested_filter.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "filter is empty: expected at least one condition");
  }
  change.change_id = compute_change_id(*origin, request.http.body);
  change.definition.set_filter(
      combine_filters(selection.requested_filter,
                      request.caller.wall_guard ? request.caller.wall_guard->expand_caller_walls() : ""));
  change.definition.set_reports_ids(request.caller.audit != nullptr);
  find_named_document(parse_json(selection.requested_filter).value(), change);
  return change;
}

// Returns what identifies the record of a request that bind_selection or parse_change refuses. The definition
// has no filter, so it cannot start the change. Returns nothing if no attempt of the request can have a
// record.
std::optional<ParsedChange> identify_unbound_change(const ApiRequest& request, const ChangeRoute& route) {
  const Result<WriteOrigin> origin = parse_write_origin(request);
  Result<json::value> body = parse_json(request.http.body);
  if (!origin || !body || !is_json_object(*body)) {
    return std::nullopt;
  }
  json::object& fields = body->get_object();
  // A body that is sent to the wrong route has the change ID that it would have on the right one.
  if (fields["dry_run"] == true || (fields.contains("set") || fields.contains("remove")) != route.is_update) {
    return std::nullopt;
  }
  ParsedChange change{.change_id = compute_change_id(*origin, request.http.body)};
  if (route.is_update) {
    change.definition.mutable_update();
  }
  change.definition.set_reports_ids(request.caller.audit != nullptr);
  json::value& filter = fields["filter"];
  convert_operands(filter, origin->date_order);
  find_named_document(std::move(filter), change);
  return change;
}

// Whether error is an outcome that the request's retries have to get too.
bool needs_refusal_record(const ApiRequest& request, const Error& error) {
  return !find_header(request.http.headers, kIdempotencyKeyHeader).empty() &&
         (error.code == ErrorCode::kInvalidArgument || error.code == ErrorCode::kForbidden ||
          error.code == ErrorCode::kConflict);
}

// The shards check the new metadata of each match. This also refuses an update that has none.
Task<Status> check_schema(const GatewayContext& context, const proto::MetadataUpdate& update) {
  const Result<SchemaPointer> schema = co_await read_schema(context);
  co_return schema.and_then([&](const SchemaPointer& current) -> Status {
    if (const Status status = current->check_assignments(update.assignments()); !status) {
      return make_error(status.error().code, "set is invalid: {}", status.error().message);
    }
    for (const std::string& field : update.removed_fields()) {
      DRIFTLESS_RETURN_IF_ERROR(current->check_removal(field));
    }
    return {};
  });
}

struct SurveySummary {
  uint64_t match_count = 0;
  std::string filter_error;
  std::string metadata_error;
  std::string wall_error;
};

SurveySummary summarize_surveys(const ChangeAttempt& attempt) {
  SurveySummary summary;
  for (const auto& [shard, survey] : attempt.get_surveys()) {
    summary.match_count += survey.match_count();
    summary.filter_error = std::max(summary.filter_error, survey.filter_error());
    summary.metadata_error = std::max(summary.metadata_error, survey.metadata_error());
    summary.wall_error = std::max(summary.wall_error, survey.wall_error());
  }
  return summary;
}

// Fails if the change must not start. A dry run gets the reason as its result, unless the request is invalid.
Task<Result<Refusal>> review_change(const GatewayContext& context, const ApiRequest& request,
                                    const Selection& selection, const ParsedChange& change,
                                    const ChangeCoordinator& coordinator) {
  // An exact ID that has matches is no mistake unless it has attachments, and the checks need other shards.
  Result<bool> needs_checks = !coordinator.needs_one_shard() || !change.has_one_condition;
  if (!*needs_checks && !selection.is_confirmed) {
    needs_checks = co_await may_have_attachments(context, change.definition.document_id());
  }
  if (!needs_checks) {
    co_return tl::unexpected(needs_checks.error());
  }
  Result<Refusal> refusal;
  if (*needs_checks) {
    Status status;
    if (change.definition.has_update()) {
      status = co_await check_schema(context, change.definition.update());
    }
    if (status) {
      status = co_await check_fields_exist(context, selection.undeclared_fields);
    }
    if (!status) {
      co_return tl::unexpected(status.error());
    }
    if (!selection.is_confirmed) {
      refusal =
          co_await find_likely_mistake(context, selection.requested_filter, request.caller.mandatory_filter);
    }
  }
  if (!refusal) {
    co_return refusal;
  }
  const SurveySummary summary = summarize_surveys(coordinator.get_attempt());
  if (!summary.filter_error.empty()) {
    co_return make_error(ErrorCode::kInvalidArgument, "{}", summary.filter_error);
  }
  if (const Refusal& mistake = *refusal; mistake && !selection.is_dry_run) {
    co_return make_error(
        ErrorCode::kInvalidArgument,
        "{}. Nothing was changed. The filter matches {} passages; if it is right, repeat the "
        "request with \"confirm\": true (--confirm)",
        *mistake, summary.match_count);
  }
  const std::string& reason = summary.metadata_error.empty() ? summary.wall_error : summary.metadata_error;
  if (*refusal || reason.empty()) {
    co_return refusal;
  }
  if (selection.is_dry_run) {
    co_return reason;
  }
  co_return make_error(summary.metadata_error.empty() ? ErrorCode::kConflict : ErrorCode::kInvalidArgument,
                       "{}", reason);
}

std::string report_dry_run(const ApiRequest& request, const ChangeRoute& route, const ChangeAttempt& attempt,
                           const Refusal& refusal) {
  if (refusal && request.caller.audit) {
    request.caller.audit->add_string("refusal", *refusal);
  }
  return format_json(json::object{{route.count_field, summarize_surveys(attempt).match_count},
                                  {"dry_run", true},
                                  {"refusal", refusal ? json::value(*refusal) : json::value()}});
}

Task<Result<std::string>> finish_change(const ApiRequest& request, const ChangeRoute& route,
                                        ChangeCoordinator& coordinator, const std::string& requested_filter) {
  ChangeAudit matches(request, route.audit_field);
  const Result<uint64_t> passage_count = co_await coordinator.run_change(requested_filter, matches);
  matches.finish_audit();
  co_return passage_count.map(
      [&](uint64_t count) { return fmt::format(R"({{"{}":{}}})", route.count_field, count); });
}

// An earlier attempt may have been bound to another schema. This one cancels the change where that has not
// started it.
Task<Result<std::string>> serve_unbound_change(const GatewayContext& context, const ApiRequest& request,
                                               const ChangeRoute& route, Error refusal) {
  std::optional<ParsedChange> change;
  if (needs_refusal_record(request, refusal)) {
    change = co_await run_work(&context.workers, [&] { return identify_unbound_change(request, route); });
  }
  if (!change) {
    co_return tl::unexpected(std::move(refusal));
  }
  ChangeCoordinator coordinator(context, request, change->change_id, change->definition,
                                /*is_cancellation=*/true);
  Status status;
  if (is_cancellation(request)) {
    status = co_await coordinator.survey_shards();
  } else {
    status = co_await coordinator.record_refusal(refusal);
  }
  if (!status) {
    co_return tl::unexpected(status.error());
  }
  const std::string no_filter;
  co_return co_await finish_change(request, route, coordinator, no_filter);
}

Task<Result<std::string>> serve_change(const GatewayContext& context, const ApiRequest& request,
                                       const ChangeRoute& route) {
  const Result<Selection> selection = co_await bind_selection(context, request, route.fields);
  if (!selection) {
    co_return co_await serve_unbound_change(context, request, route, selection.error());
  }
  if (request.caller.audit) {
    for (const auto& [field, value] : selection->other_fields) {
      request.caller.audit->add_json(field, format_json(value));
    }
  }
  const Result<ParsedChange> change =
      co_await run_work(&context.workers, [&] { return parse_change(request, *selection, route); });
  if (!change) {
    co_return co_await serve_unbound_change(context, request, route, change.error());
  }
  const bool cancels_change = is_cancellation(request) && !selection->is_dry_run;
  ChangeCoordinator coordinator(context, request, change->change_id, change->definition, cancels_change);
  Status status = cancels_change ? Status() : change->wall_status;
  if (status) {
    status = co_await coordinator.survey_shards();
  }
  // The checks that a change has passed may fail once it has changed passages.
  if (status && !coordinator.get_attempt().is_retry()) {
    const Result<Refusal> refusal =
        co_await review_change(context, request, *selection, *change, coordinator);
    // Both report what the shards have read, perhaps of a passage that was written behind a later wall.
    if ((selection->is_dry_run || !refusal) && request.caller.get_visibility) {
      if (const Status walls = request.caller.check_walls(/*replaces_metadata=*/false); !walls) {
        co_return make_error(ErrorCode::kUnavailable, "{}", walls.error().message);
      }
    }
    if (selection->is_dry_run) {
      co_return refusal.map([&](const Refusal& reason) {
        return report_dry_run(request, route, coordinator.get_attempt(), reason);
      });
    }
    status = refusal.map([](const Refusal& /*reason*/) {});
  }
  if (!status && !selection->is_dry_run && needs_refusal_record(request, status.error())) {
    status = co_await coordinator.record_refusal(status.error());
  }
  if (!status) {
    co_return tl::unexpected(status.error());
  }
  co_return co_await finish_change(request, route, coordinator, selection->requested_filter);
}

}  // namespace

Task<Result<std::string>> serve_update(const GatewayContext& context, const ApiRequest& request) {
  return serve_change(context, request, kUpdateRoute);
}

Task<Result<std::string>> serve_delete(const GatewayContext& context, const ApiRequest& request) {
  return serve_change(context, request, kDeleteRoute);
}

}  // namespace driftless
