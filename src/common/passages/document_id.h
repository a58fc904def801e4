// The identity of a document: it consists of the passages whose IDs are ID#0, ID#1 and so on, whatever their
// metadata is and however they were written.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace driftless {

// The metadata field in which a document write records the document's ID, for filters and for collapse.
inline constexpr std::string_view kDocumentField = "document";

struct PassageLocation {
  std::string_view document_id;
  uint64_t index = 0;
};

std::string format_passage_id(PassageLocation location);

// The inverse of format_passage_id. Returns nothing if passage_id has another form, such as "a#01".
std::optional<PassageLocation> parse_passage_id(std::string_view passage_id);

}  // namespace driftless
