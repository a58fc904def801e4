// The JSON forms of POST /v1/search.
#pragma once

#include <string>
#include <string_view>

#include "query/filter_binding.h"
#include "search/search_types.h"

namespace driftless {

// mandatory_filter is the caller's, and becomes part of the request's filter.
[[nodiscard]] Result<SearchRequest> parse_search_request(std::string_view body,
                                                         std::string_view mandatory_filter,
                                                         FilterBinder& binder,
                                                         const DateOrderRules& date_order = {});

// Fails if memory cannot grow by the size of the result.
[[nodiscard]] Result<std::string> format_search_answer(const SearchAnswer& answer, Duration elapsed,
                                                       bool shows_versions, MemoryReservation& memory);

// Appends `,"version":...`, with null unless is_shown.
void append_version(std::string& output, Version version, bool is_shown);

// Returns the "reason" that the API reports.
std::string_view get_exclusion_name(proto::ExclusionReason reason);

// Appends `"text":...,"metadata":...`.
void append_passage_content(std::string& output, std::string_view text, std::string_view metadata);

}  // namespace driftless
