#include "gateway/api/count_request.h"

#include "common/json.h"
#include "gateway/api/selection_request.h"
#include "gateway/selection/grouped_count.h"
#include "gateway/selection/passage_listing.h"

namespace driftless {
namespace {

constexpr auto kCountFields = std::to_array<std::string_view>(
    {"filter", "contains", "excludes", "match", "scope", "group_by", "distinct"});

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
  Result<Selection> selection = co_await parse_selection(context, request, kCountFields);
  const Result<GroupedCountRequest> parsed = selection.map([](Selection& count) {
    return GroupedCountRequest{std::move(count.filter), std::move(count.group_field),
                               std::move(count.distinct_field)};
  });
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
