// A stored text (stored_text.h) as members of a JSON object.
#pragma once

#include <boost/json/fwd.hpp>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace driftless {

enum class LayoutSyntax : uint8_t {
  // "page", "clause" and "layout": {"margin_offsets"}, as in a reply and among a document's "passages".
  kTopLevel,
  // "layout": {"page", "clause", "margin_offsets"}, as in an export, where other members are metadata.
  kNested,
};

// Appends "text" and the members of its layout, without a leading or trailing comma.
void append_text_members(std::string& output, std::string_view stored_text, LayoutSyntax syntax);

// Whether append_text_members() could have written this member beside "text". Its value is not validated.
bool is_layout_member(std::string_view name, const boost::json::value& value, LayoutSyntax syntax);

// Validates the layout that object gives, if any, and appends it to text.
[[nodiscard]] Status append_parsed_layout(std::string& text, const boost::json::object& object,
                                          LayoutSyntax syntax);

// Appends the member "passages" of a line of POST /v1/documents, without a leading or trailing comma.
void append_passages_member(std::string& output, std::span<const std::string> stored_texts);

// Parses that member's value into stored texts, of which there is at least one.
[[nodiscard]] Result<std::vector<std::string>> parse_passages_member(const boost::json::value& passages);

}  // namespace driftless
