// A phrase or a match expression, and a stored text, separated by a newline. The conditions must reach a node
// unchanged, and the word index must agree with the text.
#include <boost/json/value.hpp>

#include "common/text.h"
#include "words/index/segment_builder.h"
#include "words/index/segment_lookup.h"
#include "words/text/evaluation.h"
#include "words/text_conditions.h"

namespace driftless {
namespace {

bool satisfies_expression(const proto::TextExpression& expression, std::string_view text) {
  return evaluate_expression(
             expression, text, [](TokenGraph& /*graph*/) -> Result<bool> { return false; },
             [] { return Status(); })
      .value();
}

void check_word_index(const proto::TextExpression& expression, std::string_view text) {
  constexpr Version kCopyCount = 32;  // Enough for pair terms.
  WordSegmentBuilder builder(0);
  for (Version version = 0; version < kCopyCount; ++version) {
    builder.add_passage(version, text);
  }
  const WordSegment::Pointer segment =
      WordSegment::open_bytes(builder.serialize_segment(kCopyCount).value()).value();
  const PhrasePostings postings = SegmentLookup(*segment).find_phrase(expression.phrase());
  const bool is_candidate = postings.candidates && postings.candidates->contains(0);
  DRIFTLESS_CHECK(!segment->is_damaged());
  DRIFTLESS_CHECK(satisfies_expression(expression, text) ? is_candidate
                                                         : !is_candidate || !postings.are_candidates_exact);
}

void check_condition(std::string_view field, std::string_view value, std::string_view text) {
  TextConditions conditions;
  if (!parse_text_condition(field, boost::json::value(value), conditions)) {
    return;
  }
  const std::string attached = attach_text_conditions(conditions, "{}", "");
  std::string_view filter = attached;
  DRIFTLESS_CHECK(detach_text_conditions(filter).value().SerializeAsString() ==
                      conditions.SerializeAsString() &&
                  filter == "{}");
  DRIFTLESS_CHECK(satisfies_expression(conditions.expression(), value) || field == "match");
  if (const proto::TextExpression& expression = conditions.expression().conjunction().operands(0);
      expression.has_phrase()) {
    check_word_index(expression, text);
  } else {
    satisfies_expression(expression, text);
  }
}

}  // namespace
}  // namespace driftless

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  std::string_view filter = bytes;
  std::ignore = driftless::detach_text_conditions(filter);
  const size_t separator = bytes.find('\n');
  if (const std::string_view value = bytes.substr(0, separator); driftless::is_valid_utf8(value)) {
    for (const std::string_view field : {"contains", "match"}) {
      driftless::check_condition(field, value, bytes.substr(separator + 1));
    }
  }
  return 0;
}
