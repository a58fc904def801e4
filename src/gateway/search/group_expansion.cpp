#include "gateway/search/group_expansion.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "common/cluster_version.h"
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
constexpr size_t kMaxGroupAttemptCount = 16;

// Returns a value by which a filter selects all passages of the hit's group, and possibly others.
json::value find_group_value(const SearchHit& hit, std::string_view field, const FieldType& type) {
  if (const std::optional<PassageLocation> location = parse_passage_id(hit.id);
      location && is_identifier_field(get_field_name(field))) {
    return json::string(location->document_id);
  }
  for (const auto& [name, value] : parse_metadata(hit.metadata.view())) {
    for (const json::value& element : view_elements(value)) {
      if (!element.is_null() && encode_field(name) == field) {
        return is_identifier_field(name) ? element : make_group_operand(type, element);
      }
    }
  }
  return nullptr;
}

Result<std::string> add_filter(std::string_view filter, std::string_view added_filter) {
  if (!has_text_conditions(filter)) {
    return combine_filters(filter, added_filter);
  }
  std::string_view json_text = filter;
  return detach_text_conditions(json_text).map([&](const TextConditions& /*conditions*/) {
    return std::string(filter.begin(), json_text.begin()) + combine_filters(json_text, added_filter);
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
      values[search_index].push_back(find_group_value(leader, field, schema->get_type(name)));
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

// Returns the search for the groups, bound to the space and the shards of its earlier answer.
SearchRequest plan_leader_repetition(SearchRequest request, const SearchAnswer& leaders) {
  SearchCursor cursor = request.cursor.value_or(SearchCursor());
  cursor.space = leaders.space;
  cursor.excluded = leaders.excluded;
  request.cursor = std::move(cursor);
  return request;
}

bool has_same_hits(const SearchAnswer& first, const SearchAnswer& second, bool compares_versions) {
  return first.excluded.size() == second.excluded.size() &&
         std::ranges::equal(first.hits, second.hits, [&](const SearchHit& left, const SearchHit& right) {
           return left.id == right.id && left.distance == right.distance &&
                  left.collapse_key == right.collapse_key &&
                  (!compares_versions || left.version == right.version);
         });
}

// Whether later has each hit of earlier, or a full group of better ones in its place.
bool covers_hits(const SearchAnswer& later, const SearchAnswer& earlier, size_t hits_per_group) {
  using Rank = std::pair<uint32_t, std::string_view>;
  absl::flat_hash_map<ValueDigest, std::vector<Rank>> ranks_by_group;
  for (const SearchHit& hit : later.hits) {
    ranks_by_group[hit.collapse_key].emplace_back(hit.distance, hit.id);
  }
  return std::ranges::all_of(earlier.hits, [&](const SearchHit& hit) {
    const std::vector<Rank>& ranks = ranks_by_group[hit.collapse_key];
    const Rank rank(hit.distance, hit.id);
    return std::ranges::find(ranks, rank) != ranks.end() ||
           (ranks.size() >= hits_per_group && std::ranges::max(ranks) < rank);
  });
}

// Gives search the time until deadline.
Task<Result<SearchAnswer>> search_until(SearchService& search_service, SearchRequest search,
                                        TimePoint deadline) {
  search.client_timeout = search.client_timeout.value_or(search.timeout);
  search.timeout = std::max(std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now()),
                            std::chrono::milliseconds(1));
  return search_service.search(std::move(search));
}

// Runs searches concurrently, and reserves the memory of their answers for request.
Task<Result<std::vector<SearchAnswer>>> run_group_searches(SearchService& search_service,
                                                           const SearchRequest& request,
                                                           std::span<const SearchRequest> searches,
                                                           TimePoint deadline) {
  std::vector<SearchAnswer> answers(searches.size());
  const IndexedTask run_search = [&](size_t index) -> Task<Status> {
    SearchRequest search = searches[index];
    search.memory = request.memory->create_sibling();
    Result<SearchAnswer> answer = co_await search_until(search_service, std::move(search), deadline);
    co_return answer.and_then([&](SearchAnswer& value) {
      answers[index] = std::move(value);
      return request.reserve_memory(count_hit_bytes(answers[index].hits));
    });
  };
  const Status status = co_await run_concurrently(answers.size(), answers.size(), run_search);
  co_return status.map([&] { return std::move(answers); });
}

Error make_attempt_error(const SearchRequest& request, size_t attempt_count) {
  return {ErrorCode::kUnavailable,
          fmt::format("writes kept changing the best groups for {} attempts within timeout_ms={}",
                      attempt_count, request.timeout.count())};
}

// Searches for the groups again, together with the members of the groups in answer, which reads each shard
// once. Repeats that until it finds no further group.
Task<Result<SearchAnswer>> expand_groups_atomically(const GatewayContext& context,
                                                    SearchService& search_service,
                                                    const SchemaPointer& schema, const SearchRequest& request,
                                                    Result<SearchAnswer> answer, TimePoint deadline) {
  for (size_t attempt_count = 0; answer; ++attempt_count) {
    absl::flat_hash_set<ValueDigest> group_keys;
    std::ranges::for_each(answer->hits, [&](const SearchHit& hit) { group_keys.insert(hit.collapse_key); });
    SearchAnswer members{.hits = std::exchange(answer->member_hits, {}), .excluded = answer->excluded};
    std::erase_if(members.hits, [&](const SearchHit& hit) { return !group_keys.contains(hit.collapse_key); });
    if (std::optional<std::vector<SearchHit>> hits = combine_hits(*answer, {&members, 1})) {
      answer->hits = std::move(*hits);
      break;
    }
    if (attempt_count == kMaxGroupAttemptCount || (attempt_count != 0 && Clock::now() >= deadline)) {
      co_return tl::unexpected(make_attempt_error(request, attempt_count));
    }
    Result<std::vector<SearchRequest>> searches =
        co_await run_request_parser(context, count_hit_bytes(answer->hits),
                                    [&] { return plan_member_searches(request, schema, *answer); });
    if (!searches) {
      co_return tl::unexpected(searches.error());
    }
    SearchRequest joint_search = request;
    for (SearchRequest& search : *searches) {
      joint_search.member_searches.push_back(
          {std::move(search.filter), search.k, std::move(search.group_keys)});
    }
    members.hits.clear();
    answer->hits.clear();
    request.memory->resize(0);
    answer = co_await search_until(search_service, std::move(joint_search), deadline);
  }
  co_return answer;
}

// For cluster version 1, whose nodes know no member_searches. Returns the hits of the groups of leaders.
// Fails with kConflict if a write, a failure, an upgrade or a split has come between the searches.
Task<Result<std::vector<SearchHit>>> expand_groups(const GatewayContext& context,
                                                   SearchService& search_service, const SchemaPointer& schema,
                                                   const SearchRequest& request, const SearchAnswer& leaders,
                                                   TimePoint deadline) {
  const auto make_conflict = [] { return make_error(ErrorCode::kConflict, "the groups have changed"); };
  Result<std::vector<SearchRequest>> searches = co_await run_request_parser(
      context, count_hit_bytes(leaders.hits), [&] { return plan_member_searches(request, schema, leaders); });
  if (!searches) {
    co_return tl::unexpected(searches.error());
  }
  const Result<std::vector<SearchAnswer>> members =
      co_await run_group_searches(search_service, request, *searches, deadline);
  if (!members) {
    co_return tl::unexpected(members.error());
  }
  std::optional<std::vector<SearchHit>> hits = combine_hits(leaders, *members);
  if (!hits) {
    co_return make_conflict();
  }
  if (members->empty()) {
    co_return std::move(*hits);
  }

  // A passage that changes its group between two searches may be in neither. One of two rounds is free of
  // that write. The passages of a document cannot leave its group, but a plain passage can start another.
  const bool is_divided = has_divided_document(leaders, *members);
  if (!is_divided && is_identifier_field(get_field_name(Grouping(request.collapse_field).get_field()))) {
    searches->clear();
  }
  searches->push_back(plan_leader_repetition(request, leaders));
  const Result<std::vector<SearchAnswer>> repetitions =
      co_await run_group_searches(search_service, request, *searches, deadline);
  if (!repetitions) {
    co_return tl::unexpected(repetitions.error());
  }
  if (!has_same_hits(leaders, repetitions->back(), is_divided)) {
    co_return make_conflict();
  }
  // The second round may have new passages, unless a document's hits come from two searches.
  const auto later_members = std::span(*repetitions).first(repetitions->size() - 1);
  const bool needs_same_hits = is_divided || has_divided_document(leaders, later_members);
  for (size_t index = 0; index < later_members.size(); ++index) {
    if (needs_same_hits ? !has_same_hits((*members)[index], later_members[index], /*compares_versions=*/true)
                        : !covers_hits(later_members[index], (*members)[index], request.hits_per_group)) {
      co_return make_conflict();
    }
  }
  if (!later_members.empty()) {
    hits = combine_hits(leaders, later_members);
  }
  if (!hits) {
    co_return make_conflict();
  }
  co_return std::move(*hits);
}

}  // namespace

Task<Result<SearchAnswer>> search_groups(const GatewayContext& context, SearchService& search_service,
                                         SchemaPointer schema, SearchRequest request) {
  const TimePoint deadline = Clock::now() + request.timeout;
  size_t attempt_count = 0;
  for (; attempt_count < kMaxGroupAttemptCount && Clock::now() < deadline; ++attempt_count) {
    request.memory->resize(0);
    Result<SearchAnswer> leaders = co_await search_until(search_service, request, deadline);
    if (!leaders) {
      co_return leaders;
    }
    if (request.hits_per_group == 1) {
      for (uint32_t index = 0; index < leaders->hits.size(); ++index) {
        leaders->hits[index].group_index = index;
      }
      co_return leaders;
    }
    if (has_cluster_version(ClusterVersion::kRelease040)) {
      co_return co_await expand_groups_atomically(context, search_service, schema, request,
                                                  std::move(leaders), deadline);
    }
    Result<std::vector<SearchHit>> hits =
        co_await expand_groups(context, search_service, schema, request, *leaders, deadline);
    if (hits) {
      leaders->hits = std::move(*hits);
      co_return leaders;
    }
    if (hits.error().code != ErrorCode::kConflict) {
      co_return tl::unexpected(hits.error());
    }
  }
  co_return tl::unexpected(make_attempt_error(request, attempt_count));
}

}  // namespace driftless
