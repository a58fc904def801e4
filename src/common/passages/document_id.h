// The identity of a document: it consists of the passages whose IDs are ID#0 to ID#131071, whatever their
// metadata is and however they were written.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace driftless {

// The metadata field in which a document write records the document's ID, for filters and for collapse.
inline constexpr std::string_view kDocumentField = "document";

// A document lives on one shard. With this limit, invoice#1 to invoice#100000000 do not fill that shard.
inline constexpr uint64_t kMaxDocumentPassageCount = uint64_t{1} << 17;

struct PassageLocation {
  std::string_view document_id;
  uint64_t index = 0;
};

std::string format_passage_id(PassageLocation location);

// The inverse of format_passage_id. Returns nothing if passage_id has another form, such as "a#01", or an
// index of kMaxDocumentPassageCount or more.
std::optional<PassageLocation> parse_passage_id(std::string_view passage_id);

// Returns the ID of the passage's document, or passage_id if it belongs to none.
std::string_view get_routing_key(std::string_view passage_id);

}  // namespace driftless
