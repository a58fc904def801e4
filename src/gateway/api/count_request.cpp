#include "gateway/api/count_request.h"

#include "common/json.h"
#include "common/passages/document_id.h"
#include "gateway/api/selection_request.h"
#include "gateway/selection/change_audit.h"
#include "gateway/selection/grouped_count.h"
#include "gateway/selection/passage_listing.h"
#include "schema/value_key.h"
#include "schema/value_tally.h"

namespace driftless {
namespace {

constexpr auto kCountFields = std::to_array<std::string_view>(
    {"filter", "contains", "excludes", "match", "scope", "group_by", "distinct", "limit", "cursor"});

Result<GroupedCountRequest> parse_count_request(Selection& selection) {
  if (selection.group_field.empty() && !selection.other_fields.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{} is set and group_by is not: only groups have pages",
                      std::string_view(selection.other_fields.begin()->key()));
  }
  const Result<uint32_t> limit = parse_page_limit(
      selection, selection.other_fields.contains("cursor") ? kMaxGroupCount : 0, kMaxGroupCount);
  DRIFTLESS_RETURN_IF_ERROR(limit);
  return parse_page_cursor(selection).map([&](std::string after_key) {
    return GroupedCountRequest{std::move(selection.filter), selection.group_field, selection.distinct_field,
                               *limit, std::move(after_key)};
  });
}

std::string format_count(const GroupedCount& count, const Selection& selection) {
  std::string output = fmt::format(R"({{"count":{})", count.total_count);
  if (!selection.group_field.empty()) {
    output += R"(,"groups":[)";
    for (const GroupedCount::Group& group : count.groups) {
      fmt::format_to(std::back_inserter(output), R"({}{{"value":{},"count":{}}})",
                     &group == count.groups.data() ? "" : ",", group.value, group.count);
    }
    output += ']';
  }
  if (!selection.other_fields.empty()) {
    output += R"(,"next_cursor":)" + format_next_cursor(selection, count.last_key);
  }
  return output + '}';
}

Status audit_documents(const ApiRequest& request, const Selection& selection, const GroupedCount& count) {
  if (!request.caller.audit || selection.group_field != encode_grouping(kDocumentField, FieldType())) {
    return {};
  }
  ChangeAudit audit(request, "documents");
  for (const GroupedCount::Group& group : count.groups) {
    if (const boost::json::value id = parse_json(group.value).value_or(nullptr); !id.is_null()) {
      DRIFTLESS_RETURN_IF_ERROR(audit.record_id(id.is_string() ? std::string(id.get_string()) : group.value));
    }
  }
  audit.finish_audit();
  return {};
}

}  // namespace

Task<Result<std::string>> serve_count(const GatewayContext& context, const ApiRequest& request) {
  Result<Selection> selection = co_await parse_selection(context, request, kCountFields);
  const Result<GroupedCountRequest> parsed = selection.and_then(parse_count_request);
  if (!parsed) {
    co_return tl::unexpected(parsed.error());
  }
  if (parsed->group_field.empty() && parsed->distinct_field.empty()) {
    const Result<uint64_t> match_count = co_await count_passages(context, parsed->filter);
    co_return match_count.map([&](uint64_t total_count) { return format_count({total_count}, *selection); });
  }
  MemoryReservation& memory = *request.http.response_memory;
  const Result<GroupedCount> count = co_await count_groups(context, *parsed, memory);
  co_return co_await run_sized_work(context, memory.get_byte_count(), [&] {
    return count.and_then([&](const GroupedCount& groups) {
      return audit_documents(request, *selection, groups).map([&] {
        return format_count(groups, *selection);
      });
    });
  });
}

}  // namespace driftless
