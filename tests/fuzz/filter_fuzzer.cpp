// Filters, and the JSON documents that hold or meet them: passage lines, searches and API keys.
#include "common/json.h"
#include "gateway/api/search_json.h"
#include "query/filter.h"
#include "schema/line_reader.h"
#include "security/api_key.h"

namespace driftless {
namespace {

// Applies each line's filter to the last passage before it.
Status check_line(std::vector<FieldAttributes>& attributes, const InputLine& line) {
  if (const auto parsed = parse_passage_line(line.text); parsed && !parsed->is_delete) {
    const Passage reparsed = parse_passage_line(format_passage_line(parsed->passage)).value().passage;
    DRIFTLESS_CHECK(reparsed.id == parsed->passage.id && reparsed.text == parsed->passage.text);
    attributes = extract_attributes(parsed->passage.metadata);
    DRIFTLESS_CHECK(attributes == extract_attributes(reparsed.metadata));
  }
  if (const auto filter = parse_filter_text(line.text)) {
    // Filters travel to the nodes serialized, and must mean the same there.
    const auto forwarded = parse_filter_text(format_json(parse_json(line.text).value()));
    DRIFTLESS_CHECK(forwarded && forwarded->matches(attributes) == filter->matches(attributes));
  }
  FilterBinder binder(std::make_shared<const Schema>(
      1, std::vector<FieldDeclaration>{{"b", FieldType::parse("date", "dmy").value()},
                                       {"c", FieldType::parse("number").value()}}));
  if (const auto search = parse_search_request(line.text, R"([{"a":{"none_of":1}}])", binder)) {
    DRIFTLESS_CHECK(
        !parse_filter_text(search->request.filter).value().matches(extract_attributes(R"({"a":1})")));
  }
  if (const auto key = parse_key_definition(line.text, binder)) {
    DRIFTLESS_CHECK(parse_filter_text(build_mandatory_filter(*key)));
  }
  return {};
}

}  // namespace
}  // namespace driftless

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::vector<driftless::FieldAttributes> attributes;
  DRIFTLESS_CHECK(
      driftless::visit_buffer_lines({reinterpret_cast<const char*>(data), size},
                                    std::bind_front(driftless::check_line, std::ref(attributes))));
  return 0;
}
