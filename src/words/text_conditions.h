// The fields of a request that select passages by their words, and the form in which they reach a node.
#pragma once

#include <boost/json/fwd.hpp>
#include <chrono>
#include <string>
#include <string_view>

#include "common/result.h"
#include "proto/words.pb.h"

namespace driftless {

inline constexpr size_t kMaxPhraseCount = 64;  // In each of the two lists.
inline constexpr size_t kMaxPhraseBytes = 4096;
// A node keeps two bits a passage for each term of a request with document scope.
inline constexpr size_t kMaxDocumentTermCount = 32;
// A shorter search could end before a node has reported that it needs too many texts.
inline constexpr std::chrono::milliseconds kMinTextSearchTimeout{10};

// Its expression is absent, or the conjunction of all parsed fields.
using TextConditions = proto::TextConditions;

inline bool is_text_condition_field(std::string_view field) {
  return field == "contains" || field == "excludes" || field == "match" || field == "scope";
}

// Adds the condition of such a field. value is null, a string or, for contains and excludes, a list of
// strings.
[[nodiscard]] Status parse_text_condition(std::string_view field, const boost::json::value& value,
                                          TextConditions& conditions);

// True for a phrase, a proximity and a disjunction of terms. A document has one if any of its passages does.
bool is_document_term(const proto::TextExpression& expression);

// Whether the result for a passage may depend on another passage of its document.
bool depends_on_other_passages(const TextConditions& conditions);

// Between processes, the conditions travel in front of the filter's JSON text: "+", their size in decimal,
// ":", and their serialized form. filter must already include wall, the caller's mandatory filter. The result
// cannot be combined with a further filter.
std::string attach_text_conditions(TextConditions conditions, std::string filter, std::string_view wall);

inline bool has_text_conditions(std::string_view filter) {
  return filter.starts_with('+');
}

// Removes the conditions from the front of filter, which leaves its JSON text. Their tokens then have the
// form of a TokenGraph, so do not attach them again.
[[nodiscard]] Result<TextConditions> detach_text_conditions(std::string_view& filter);
// Returns the conditions of a result of attach_text_conditions() in this process. They may be empty.
TextConditions read_text_conditions(std::string_view filter);

}  // namespace driftless
