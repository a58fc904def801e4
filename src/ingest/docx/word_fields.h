// Computes the text of the fields that have no stored result (ECMA-376, part 1, 17.16).
#pragma once

#include <array>
#include <optional>
#include <pugixml.hpp>
#include <set>
#include <string>
#include <string_view>

namespace driftless {

// Returns the uppercase first word of instruction, such as "PAGE".
std::string get_field_name(std::string_view instruction);

// The arguments of LISTNUM.
struct ListField {
  std::string list_name;
  std::optional<int> level;  // From 1.
  std::optional<int> start;
};

ListField parse_list_field(std::string_view instruction);

// Returns the fldChar elements below root that begin a field which never ends.
std::set<pugi::xml_node> find_unclosed_fields(pugi::xml_node root);

// Call it for the fields of a story in their order.
class WordFieldEvaluator {
 public:
  // form_data is the field's ffData, or null. outline_level is that of its paragraph, and 9 for body text.
  // Returns nothing if the file does not determine the text.
  std::optional<std::string> compute_text(std::string_view instruction, pugi::xml_node form_data,
                                          int outline_level);

 private:
  std::string count_automatic_number(std::string_view name, std::string_view switches, int outline_level);

  std::array<int, 10> counters_{};  // By outline level.
};

}  // namespace driftless
