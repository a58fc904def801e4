#include "gateway/api/count_request.h"

#include "common/json.h"
#include "common/passages/filter_cost.h"
#include "gateway/api/selection_request.h"
#include "gateway/selection/grouped_count.h"
#include "gateway/selection/passage_listing.h"

namespace driftless {
namespace {

Result<GroupedCountRequest> parse_count(const ApiRequest& request) {
  Result<Selection> selection =
      parse_selection(request, {"filter", "contains", "excludes", "group_by", "distinct"});
  DRIFTLESS_RETURN_IF_ERROR(selection);
  GroupedCountRequest count{std::move(selection->filter)};
  for (const auto& [field, value] : selection->other_fields) {
    if (!value.is_string() || value.get_string().empty() || value.get_string().size() > kMaxMetadataBytes) {
      return make_error(ErrorCode::kInvalidArgument, "{} is {}: expected the name of a metadata field",
                        std::string_view(field), abbreviate_json(value));
    }
    (field == "group_by" ? count.group_field : count.distinct_field) = encode_field(value.get_string());
    if (request.caller.audit) {
      request.caller.audit->add_json(field, format_json(value));
    }
  }
  return count;
}

std::string format_count(const GroupedCount& count, bool has_groups) {
  std::string output = fmt::format(R"({{"count":{})", count.total_count);
  if (has_groups) {
    output += R"(,"groups":[)";
    for (const GroupedCount::Group& group : count.groups) {
      fmt::format_to(std::back_inserter(output), R"({}{{"value":{},"count":{}}})",
                     &group == count.groups.data() ? "" : ",", group.value, group.count);
    }
    output += ']';
  }
  return output + '}';
}

}  // namespace

Task<Result<std::string>> serve_count(const GatewayContext& context, const ApiRequest& request) {
  const Result<GroupedCountRequest> parsed = co_await run_request_parser(
      context, estimate_filter_bytes(request.http.body), [&] { return parse_count(request); });
  if (!parsed) {
    co_return tl::unexpected(parsed.error());
  }
  if (parsed->group_field.empty() && parsed->distinct_field.empty()) {
    const Result<uint64_t> match_count = co_await count_passages(context, parsed->filter);
    co_return match_count.map([](uint64_t total_count) { return format_count({total_count}, false); });
  }
  MemoryReservation& memory = *request.http.response_memory;
  const Result<GroupedCount> count = co_await count_groups(context, *parsed, memory);
  co_return co_await run_sized_work(context, memory.get_byte_count(), [&] {
    return count.map(
        [&](const GroupedCount& groups) { return format_count(groups, !parsed->group_field.empty()); });
  });
}

}  // namespace driftless
