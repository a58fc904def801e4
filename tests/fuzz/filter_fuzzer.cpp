// Filters, and the JSON documents that hold or meet them: passage lines, searches and API keys.
#include "common/json.h"
#include "common/passages/filter.h"
#include "common/passages/line_reader.h"
#include "gateway/api/search_json.h"
#include "security/api_key.h"

namespace driftless {
namespace {

// Applies each line's filter to the last passage before it.
Status check_line(std::vector<FieldTerms>& terms, const InputLine& line) {
  if (const auto parsed = parse_passage_line(line.text); parsed && !parsed->is_delete) {
    const Passage reparsed = parse_passage_line(format_passage_line(parsed->passage)).value().passage;
    DRIFTLESS_CHECK(reparsed.id == parsed->passage.id && reparsed.text == parsed->passage.text);
    terms = extract_terms(parsed->passage.metadata);
    DRIFTLESS_CHECK(terms == extract_terms(reparsed.metadata));
  }
  if (const auto filter = parse_filter_text(line.text)) {
    // Filters travel to the nodes serialized, and must mean the same there.
    const auto forwarded = parse_filter_text(format_json(parse_json(line.text).value()));
    DRIFTLESS_CHECK(forwarded && forwarded->matches(terms) == filter->matches(terms));
  }
  if (const auto request = parse_search_request(line.text, R"([{"a":{"none_of":1}}])")) {
    DRIFTLESS_CHECK(!parse_filter_text(request->filter).value().matches(extract_terms(R"({"a":1})")));
  }
  if (const auto key = parse_key_definition(line.text)) {
    DRIFTLESS_CHECK(parse_filter_text(build_mandatory_filter(*key)));
  }
  return {};
}

}  // namespace
}  // namespace driftless

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::vector<driftless::FieldTerms> terms;
  DRIFTLESS_CHECK(driftless::visit_buffer_lines({reinterpret_cast<const char*>(data), size},
                                                std::bind_front(driftless::check_line, std::ref(terms))));
  return 0;
}
