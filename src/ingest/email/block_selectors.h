// Finds the elements, such as <span>, that CSS shows as blocks, so that their words are not joined.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace driftless {

struct HtmlElement {
  std::string_view name;
  std::string_view id;
  std::string_view classes;
  std::string_view style;
};

// Knows the selectors that consist of names, classes and IDs. A child counts as any descendant.
class BlockSelectors {
 public:
  // For each selector, how many of its compound selectors an element and its ancestors have matched.
  using MatchCounts = std::vector<uint8_t>;

  // Ignores the rules within at-rules, such as those for small screens.
  void add_style_sheet(std::string_view css);

  // match_counts are those of the element's parent, and become its own. Returns whether it is a block.
  bool match_element(const HtmlElement& element, MatchCounts& match_counts) const;

 private:
  void add_selectors(std::string_view selector_list);

  std::vector<std::vector<std::string>> selectors_;  // Each has its compound selectors, such as "span.note".
};

}  // namespace driftless
