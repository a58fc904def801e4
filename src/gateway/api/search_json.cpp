#include "gateway/api/search_json.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "common/json.h"
#include "common/limits.h"
#include "common/passages/layout_json.h"
#include "embedding/rerank.h"
#include "gateway/api/json_fields.h"
#include "gateway/api/search_cursor.h"
#include "query/filter.h"
#include "schema/passage.h"
#include "words/text_conditions.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr uint32_t kMaxTimeoutMs = 60000;
constexpr uint32_t kMaxHitsPerGroup = 100;
constexpr uint32_t kMaxGroupedHitCount = 10000;

Result<std::string> parse_query(const json::value& value) {
  if (!value.is_string()) {
    return make_error(ErrorCode::kInvalidArgument, "query is {}: expected a string", abbreviate_json(value));
  }
  const std::string_view query = value.get_string();
  if (query.size() > kMaxQueryBytes) {
    return make_error(ErrorCode::kInvalidArgument, "query has {} bytes: the limit is {}", query.size(),
                      kMaxQueryBytes);
  }
  if (is_blank(query)) {
    return make_error(ErrorCode::kInvalidArgument, "query is blank: expected text to search for");
  }
  return std::string(query);
}

template <typename Target, typename Value>
Status assign_result(Target& target, Result<Value> result) {
  return result.map([&](Value& value) { target = Target(std::move(value)); });
}

Status parse_collapse(const json::value& value, FilterBinder& binder, SearchRequest& request) {
  if (value.is_bool()) {
    request.collapse = value.get_bool();
  } else if (value.is_string() && !value.get_string().empty() &&
             value.get_string().size() <= kMaxMetadataBytes) {
    request.collapse_field = binder.bind_grouping(value.get_string());
  } else {
    return make_error(ErrorCode::kInvalidArgument,
                      "collapse is {}: expected true, false or the name of a metadata field",
                      abbreviate_json(value));
  }
  return {};
}

Result<bool> parse_priority(const json::value& value) {
  if (value != "batch" && value != "interactive") {
    return make_error(ErrorCode::kInvalidArgument, R"(priority is {}: expected "interactive" or "batch")",
                      abbreviate_json(value));
  }
  return value == "batch";
}

Result<double> parse_min_score(const json::value& value) {
  double score = 0;
  // A number with many digits is not stored as a double.
  if (!absl::SimpleAtod(format_json(value), &score)) {
    return make_error(ErrorCode::kInvalidArgument, "min_score is {}: expected a number",
                      abbreviate_json(value));
  }
  return score;
}

Status parse_field(std::string_view field, const json::value& value, FilterBinder& binder,
                   ApiSearch& search) {
  SearchRequest& request = search.request;
  if (field == "query") {
    return assign_result(request.query, parse_query(value));
  }
  if (value.is_null()) {
    return {};
  }
  if (field == "k") {
    return assign_result(request.k, parse_integer_field(field, value, 1, kMaxResultCount));
  }
  if (field == "collapse") {
    return parse_collapse(value, binder, request);
  }
  if (field == "filter" || field == "cursor" || field == "rerank" || field == "hits_per_group") {
    return {};  // They are read last, because they depend on other input.
  }
  if (field == "min_score") {
    return assign_result(request.min_score, parse_min_score(value));
  }
  if (field == "fields") {
    return assign_result(search.fields, HitFields::parse(value));
  }
  if (field == "highlight") {
    return assign_result(search.has_highlights, parse_boolean_field(field, value));
  }
  if (field == "allow_partial") {
    return assign_result(request.allow_partial, parse_boolean_field(field, value));
  }
  if (field == "priority") {
    return assign_result(request.is_batch, parse_priority(value));
  }
  if (field == "timeout_ms") {
    return assign_result(request.timeout, parse_integer_field(field, value, 1, kMaxTimeoutMs));
  }
  // Ignoring a misspelled "filter" would give a wrong answer.
  return make_error(ErrorCode::kInvalidArgument,
                    "unknown field {}: expected query, k, filter, contains, excludes, match, scope, "
                    "collapse, hits_per_group, min_score, fields, highlight, rerank, cursor, allow_partial, "
                    "priority or timeout_ms",
                    abbreviate_json(json::value(field)));
}

Status parse_rerank(const json::value& value, SearchRequest& request) {
  const Result<bool> reranks = parse_boolean_field("rerank", value);
  DRIFTLESS_RETURN_IF_ERROR(reranks);
  if (*reranks && request.cursor) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "rerank is true and cursor is set: a re-ranked search has one page, so raise k instead");
  }
  if (*reranks) {
    request.reranked_hit_count = std::exchange(request.k, std::max(request.k, kMinRerankDepth));
  }
  return {};
}

Status parse_hits_per_group(const json::value& value, SearchRequest& request) {
  const Result<uint32_t> count = parse_integer_field("hits_per_group", value, 1, kMaxHitsPerGroup);
  DRIFTLESS_RETURN_IF_ERROR(count);
  if (request.collapse_field.empty()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "hits_per_group is {}, but collapse names no field: add the field whose values are the groups",
        *count);
  }
  if (const uint32_t k = request.reranked_hit_count.value_or(request.k); k * *count > kMaxGroupedHitCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "k is {} and hits_per_group is {}: their product may be up to {}", k, *count,
                      kMaxGroupedHitCount);
  }
  request.hits_per_group = *count;
  return {};
}

}  // namespace

Result<ApiSearch> parse_search_request(std::string_view body, std::string_view mandatory_filter,
                                       FilterBinder& binder, const DateOrderRules& date_order) {
  Result<json::value> document = parse_json(body);
  DRIFTLESS_RETURN_IF_ERROR(document);
  if (!document->is_object()) {
    return make_error(ErrorCode::kInvalidArgument, "the body is {}: expected an object with the field query",
                      abbreviate_json(*document));
  }
  ApiSearch search;
  SearchRequest& request = search.request;
  TextConditions text_conditions;
  for (const auto& [field, value] : document->get_object()) {
    DRIFTLESS_RETURN_IF_ERROR(is_text_condition_field(field)
                                  ? parse_text_condition(field, value, text_conditions)
                                  : parse_field(field, value, binder, search));
  }
  if (request.query.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "query is missing: expected text to search for");
  }
  if (const json::value* cursor = document->get_object().if_contains("cursor");
      cursor != nullptr && !cursor->is_null()) {
    DRIFTLESS_RETURN_IF_ERROR(assign_result(
        request.cursor, parse_cursor(cursor->is_string() ? cursor->get_string().subview() : "", request)));
  }
  if (const json::value* rerank = document->get_object().if_contains("rerank");
      rerank != nullptr && !rerank->is_null()) {
    DRIFTLESS_RETURN_IF_ERROR(parse_rerank(*rerank, request));
  }
  if (const json::value* count = document->get_object().if_contains("hits_per_group");
      count != nullptr && !count->is_null()) {
    DRIFTLESS_RETURN_IF_ERROR(parse_hits_per_group(*count, request));
  }
  if (json::value* filter = document->get_object().if_contains("filter");
      filter != nullptr && !filter->is_null()) {
    DRIFTLESS_RETURN_IF_ERROR(
        assign_result(request.filter, binder.bind_filter(std::move(*filter), date_order)));
  }
  if (binder.has_used_schema()) {
    request.schema_version = binder.get_schema()->get_version();
  }
  request.filter = attach_text_conditions(
      std::move(text_conditions), combine_filters(request.filter, mandatory_filter), mandatory_filter);
  if (has_text_conditions(request.filter) && request.timeout < kMinTextSearchTimeout) {
    return make_error(ErrorCode::kInvalidArgument,
                      "timeout_ms is {}: a search with text conditions needs at least {}",
                      request.timeout.count(), kMinTextSearchTimeout.count());
  }
  return search;
}

Result<std::vector<std::string>> split_search_list(std::string_view body) {
  const Result<json::value> document = parse_json(body);
  DRIFTLESS_RETURN_IF_ERROR(document);
  const json::value* searches = is_json_object(*document) && document->get_object().size() == 1
                                    ? document->get_object().if_contains("searches")
                                    : nullptr;
  if (searches == nullptr || !searches->is_array()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the body is {}: expected an object with only the list searches",
                      abbreviate_json(*document));
  }
  if (searches->get_array().size() > kMaxListedSearchCount) {
    return make_error(ErrorCode::kInvalidArgument, "searches has {} elements: the limit is {}",
                      searches->get_array().size(), kMaxListedSearchCount);
  }
  std::vector<std::string> bodies;
  for (const json::value& search : searches->get_array()) {
    bodies.push_back(format_json(search));
  }
  return bodies;
}

std::string_view get_exclusion_name(proto::ExclusionReason reason) {
  switch (reason) {
    case proto::EXCLUSION_UNVERIFIED:
      return "unverified";
    case proto::EXCLUSION_DRIFTED:
      return "drifted";
    case proto::EXCLUSION_REPAIRING:
      return "repairing";
    case proto::EXCLUSION_OVERLOADED:
      return "overloaded";
    default:
      return "unreachable";
  }
}

void append_version(std::string& output, Version version, bool is_shown) {
  output += R"(,"version":)";
  output += is_shown ? fmt::format_int(version).c_str() : "null";
}

void append_passage_content(std::string& output, std::string_view text, std::string_view metadata) {
  append_text_members(output, text, LayoutSyntax::kTopLevel);
  output += R"(,"metadata":)";
  output += metadata.empty() ? "{}" : metadata;
}

}  // namespace driftless
