// Resolves the properties that a paragraph or a run inherits from its styles.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <pugixml.hpp>
#include <string_view>

namespace driftless {

// The properties that matter for a text. An unset one is inherited.
struct WordProperties {
  std::optional<int> list_id;  // 0 removes an inherited list.
  std::optional<int> list_level;
  std::string_view list_style_id;    // Of the style that sets list_id, if any.
  std::optional<int> outline_level;  // 0 to 8 for a heading.
  std::optional<bool> is_hidden;
  std::optional<bool> is_struck;
  std::optional<std::string_view> vertical_alignment;  // Such as "superscript".
  std::optional<int> vertical_position;                // In half points above the baseline.
  std::optional<bool> has_symbol_font;
  bool is_contents_entry = false;
};

// The elements must outlive this object.
class WordStyles {
 public:
  // styles is the root of that part, or null.
  explicit WordStyles(pugi::xml_node styles);

  WordProperties resolve_paragraph(pugi::xml_node paragraph) const;
  // paragraph_properties are those of the run's paragraph.
  WordProperties resolve_run(pugi::xml_node run, const WordProperties& paragraph_properties) const;
  WordProperties resolve_style(std::string_view style_id) const;

 private:
  absl::flat_hash_map<std::string_view, WordProperties> styles_;
  std::string_view default_paragraph_style_id_;
};

}  // namespace driftless
