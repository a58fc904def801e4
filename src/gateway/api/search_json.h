// The JSON form of a search, and the parts that its hits share with other replies.
#pragma once

#include <string>
#include <string_view>

#include "gateway/api/search_answer_json.h"
#include "query/filter_binding.h"
#include "search/search_types.h"

namespace driftless {

inline constexpr size_t kMaxListedSearchCount = 1000;

struct ApiSearch {
  SearchRequest request;
  HitFields fields;
  bool has_highlights = false;
};

// mandatory_filter is the caller's, and becomes part of the request's filter.
[[nodiscard]] Result<ApiSearch> parse_search_request(std::string_view body, std::string_view mandatory_filter,
                                                     FilterBinder& binder,
                                                     const DateOrderRules& date_order = {});

// Returns the body of each search of a POST /v1/searches.
[[nodiscard]] Result<std::vector<std::string>> split_search_list(std::string_view body);

// Appends `,"version":...`, with null unless is_shown.
void append_version(std::string& output, Version version, bool is_shown);

// Returns the "reason" that the API reports.
std::string_view get_exclusion_name(proto::ExclusionReason reason);

// Appends `"text":...,"metadata":...`.
void append_passage_content(std::string& output, std::string_view text, std::string_view metadata);

}  // namespace driftless
