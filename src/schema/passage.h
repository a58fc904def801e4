// Passages, and their validation. Files and HTTP bodies go through the same functions.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/limits.h"
#include "common/result.h"
#include "common/text.h"
#include "schema/date_order.h"

namespace driftless {

struct Passage {
  std::string id;
  std::string text;
  std::string metadata;  // A compact JSON object of scalars and lists of scalars. Empty means {}.
};

// One line of JSON Lines input. A delete has only passage.id.
struct PassageLine {
  Passage passage;
  bool is_delete = false;
  // If the line's id is a list, its elements. passage.id is the last one.
  std::vector<std::string> listed_ids;
  // The line is a passage as the API returns it.
  bool is_reply = false;
  // The stored texts of a document that has "passages" instead of "text". passage.text is then empty.
  std::vector<std::string> split_texts;
  std::string amendment;  // The JSON of kAmendmentField, or empty.
};

// Fields other than id, text, metadata and delete are extra. Unless ignored, they join the metadata or are
// refused.
struct PassageSyntax {
  std::span<const std::string> ignored_fields;
  bool ignores_all_extra_fields = false;
  size_t max_text_bytes = kMaxTextBytes;
  DateOrderRules date_order;
  bool allows_id_list = false;
  bool is_restore = false;  // Stored metadata is exempt from check_metadata_expansion().
  // Knows only the members that release 0.3.0 did, so that the result gives the same request IDs.
  bool is_for_request_id = false;
};

// Checks that id is valid UTF-8 of 1 to kMaxIdBytes bytes.
[[nodiscard]] Status validate_id(std::string_view id);

// Parses {"id" or "_id", "text", "metadata"} or {"id", "delete": true}. An integer ID becomes its digits.
[[nodiscard]] Result<PassageLine> parse_passage_line(std::string_view line, const PassageSyntax& syntax = {});

// Parses {"text", "metadata"}, the body of a PUT for id.
[[nodiscard]] Result<Passage> parse_passage_body(std::string_view id, std::string_view body,
                                                 const PassageSyntax& syntax = {});

// Validates a metadata object, and returns it in the form of Passage::metadata.
[[nodiscard]] Result<std::string> serialize_metadata(const boost::json::value& metadata,
                                                     const DateOrderRules& date_order);
// The inverse. metadata must have the form of Passage::metadata.
boost::json::object parse_metadata(std::string_view metadata);

// Returns the passage as one JSON line, without the line terminator.
std::string format_passage_line(const Passage& passage);

}  // namespace driftless
