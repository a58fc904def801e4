#include "gateway/search/group_expansion.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "common/concurrency/concurrent_tasks.h"
#include "common/json.h"
#include "common/passages/document_id.h"
#include "gateway/search/search_service.h"
#include "query/filter.h"
#include "query/filter_binding.h"
#include "schema/passage.h"
#include "schema/value_key.h"
#include "words/text_conditions.h"

namespace driftless {
namespace {

namespace json = boost::json;

// A node can prune a search only up to the last hit of its farthest group, so a small group would have it
// score every row of a large one. Groups therefore get searches of their own, up to this many.
constexpr size_t kMaxMemberSearchCount = 16;

// Returns a value by which a filter selects all passages of the hit's group, and possibly others.
json::value find_group_value(const SearchHit& hit, std::string_view field) {
  if (const std::optional<PassageLocation> location = parse_passage_id(hit.id);
      location && is_identifier_field(get_field_name(field))) {
    return json::string(location->document_id);
  }
  for (const auto& [name, value] : parse_metadata(hit.metadata.view())) {
    for (const json::value& element : view_elements(value)) {
      if (!element.is_null() && encode_field(name) == field) {
        return element;
      }
    }
  }
  return nullptr;
}

Result<std::string> add_filter(std::string_view filter, std::string_view added_filter) {
  if (!has_text_conditions(filter)) {
    return combine_filters(filter, added_filter);
  }
  return detach_text_conditions(filter).map([&](TextConditions conditions) {
    const std::string wall = conditions.wall();
    return attach_text_conditions(std::move(conditions), combine_filters(filter, added_filter), wall);
  });
}

// Returns the searches for the hits of the groups that the hits of leaders stand for.
Result<std::vector<SearchRequest>> plan_member_searches(const SearchRequest& request,
                                                        const SchemaPointer& schema,
                                                        const SearchAnswer& leaders) {
  const std::string_view field = Grouping(request.collapse_field).get_field();
  const std::string_view name = get_field_name(field);
  const size_t max_search_count = is_identifier_field(name) ? 1 : kMaxMemberSearchCount;
  std::vector<SearchRequest> searches;
  std::vector<json::array> values;
  for (size_t group_index = 0; const SearchHit& leader : leaders.hits) {
    if (leader.collapse_key != 0) {
      const size_t search_index = group_index++ % max_search_count;
      if (search_index == searches.size()) {
        searches.push_back(request);
        values.emplace_back();
      }
      searches[search_index].group_keys.push_back(leader.collapse_key);
      values[search_index].push_back(find_group_value(leader, field));
    }
  }
  for (size_t index = 0; index < searches.size(); ++index) {
    SearchRequest& search = searches[index];
    json::object condition;
    condition[name] = json::object{{"any_of", std::move(values[index])}, {kSkipOperator, true}};
    Result<std::string> filter = FilterBinder(schema)
                                     .bind_filter(std::move(condition))
                                     .and_then(std::bind_front(add_filter, std::string_view(request.filter)));
    DRIFTLESS_RETURN_IF_ERROR(filter);
    search.filter = std::move(*filter);
    search.k = search.group_keys.size() * request.hits_per_group;
    search.reranked_hit_count = request.reranked_hit_count ? std::optional(search.k) : std::nullopt;
    // The cursor binds it to the same space and shards.
    search.cursor = SearchCursor{.space = leaders.space, .excluded = leaders.excluded};
    search.memory = request.memory->create_sibling();
  }
  return searches;
}

// Returns the hits of all groups, or nothing if a write or a failure has come between the searches.
std::optional<std::vector<SearchHit>> combine_hits(const SearchAnswer& leaders,
                                                   std::span<const SearchAnswer> members) {
  absl::flat_hash_map<ValueDigest, uint32_t> group_indexes;
  std::vector<uint32_t> min_distances(leaders.hits.size(), UINT32_MAX);
  std::vector<SearchHit> hits;
  const auto add_hit = [&](const SearchHit& hit, uint32_t group_index) {
    hits.emplace_back(hit).group_index = group_index;
    min_distances[group_index] = std::min(min_distances[group_index], hit.distance);
  };
  for (uint32_t index = 0; index < leaders.hits.size(); ++index) {
    if (const SearchHit& leader = leaders.hits[index]; leader.collapse_key == 0) {
      add_hit(leader, index);
    } else {
      group_indexes[leader.collapse_key] = index;
    }
  }
  for (const SearchAnswer& answer : members) {
    if (answer.excluded.size() != leaders.excluded.size()) {
      return std::nullopt;
    }
    for (const SearchHit& hit : answer.hits) {
      add_hit(hit, group_indexes.at(hit.collapse_key));
    }
  }
  if (!std::ranges::equal(min_distances, leaders.hits, {}, {}, &SearchHit::distance)) {
    return std::nullopt;
  }
  std::ranges::sort(hits, {}, [](const SearchHit& hit) {
    return std::tuple(-hit.rerank_score.value_or(0), hit.distance, std::string_view(hit.id));
  });
  return hits;
}

// Whether the hits of some document come from two searches, which may have seen two versions of it.
bool has_divided_document(const SearchAnswer& leaders, std::span<const SearchAnswer> members) {
  absl::flat_hash_map<std::string_view, const SearchAnswer*> answers_by_document;
  const auto is_divided = [&](const SearchAnswer& answer) {
    return std::ranges::any_of(answer.hits, [&](const SearchHit& hit) {
      return (&answer != &leaders || hit.collapse_key == 0) &&
             answers_by_document.try_emplace(get_routing_key(hit.id), &answer).first->second != &answer;
    });
  };
  return is_divided(leaders) || std::ranges::any_of(members, is_divided);
}

bool has_same_versions(std::span<const SearchHit> first, std::span<const SearchHit> second) {
  return std::ranges::equal(first, second, [](const SearchHit& left, const SearchHit& right) {
    return left.id == right.id && left.version == right.version;
  });
}

// Gives search the time until deadline.
Task<Result<SearchAnswer>> search_until(SearchService& search_service, SearchRequest search,
                                        TimePoint deadline) {
  search.client_timeout = search.timeout;
  search.timeout = std::max(std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now()),
                            std::chrono::milliseconds(1));
  return search_service.search(std::move(search));
}

}  // namespace

Task<Result<SearchAnswer>> search_groups(const GatewayContext& context, SearchService& search_service,
                                         SchemaPointer schema, SearchRequest request) {
  const TimePoint deadline = Clock::now() + request.timeout;
  SearchRequest leader_search = request;
  std::vector<SearchHit> previous_hits;
  while (Clock::now() < deadline) {
    request.memory->resize(0);
    Result<SearchAnswer> leaders = co_await search_until(search_service, leader_search, deadline);
    if (!leaders) {
      co_return leaders;
    }
    if (request.hits_per_group == 1) {
      for (uint32_t index = 0; index < leaders->hits.size(); ++index) {
        leaders->hits[index].group_index = index;
      }
      co_return leaders;
    }
    Result<std::vector<SearchRequest>> searches =
        co_await run_request_parser(context, count_hit_bytes(leaders->hits),
                                    [&] { return plan_member_searches(request, schema, *leaders); });
    if (!searches) {
      co_return tl::unexpected(searches.error());
    }
    std::vector<SearchAnswer> members(searches->size());
    const IndexedTask search_members = [&](size_t index) -> Task<Status> {
      Result<SearchAnswer> answer =
          co_await search_until(search_service, std::move((*searches)[index]), deadline);
      co_return answer.and_then([&](SearchAnswer& value) {
        members[index] = std::move(value);
        return request.reserve_memory(count_hit_bytes(members[index].hits));
      });
    };
    const Status status = co_await run_concurrently(members.size(), members.size(), search_members);
    if (!status && status.error().code != ErrorCode::kConflict) {  // That means an upgrade or a split.
      co_return tl::unexpected(status.error());
    }
    std::optional<std::vector<SearchHit>> hits = status ? combine_hits(*leaders, members) : std::nullopt;
    if (hits && (has_same_versions(*hits, previous_hits) || !has_divided_document(*leaders, members))) {
      leaders->hits = std::move(*hits);
      co_return leaders;
    }
    previous_hits = std::move(hits).value_or(std::vector<SearchHit>());
  }
  co_return make_error(ErrorCode::kUnavailable, "writes kept changing the best groups for timeout_ms={}",
                       request.timeout.count());
}

}  // namespace driftless
