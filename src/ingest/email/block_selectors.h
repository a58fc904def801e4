// Finds the elements, such as <span>, that CSS shows as blocks, so that their words are not joined.
#pragma once

#include <cstdint>
#include <optional>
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

// Knows the selectors that consist of names, classes and IDs, with descendant and child combinators.
class BlockSelectors {
 public:
  // For each rule, a bit mask of the compound selectors that a child of an element may match next.
  using MatchStates = std::vector<uint32_t>;

  // Ignores the rules within at-rules, such as those for small screens.
  void add_style_sheet(std::string_view css);

  // match_states are those of the element's parent, and become its own. Returns whether the declaration that
  // wins the cascade makes it a block.
  bool match_element(const HtmlElement& element, MatchStates& match_states) const;

 private:
  struct Display {
    bool is_block = false;
    uint64_t priority = 0;  // Importance, origin and specificity. The later of two equal ones wins.
  };
  struct Rule {
    std::vector<std::string> compounds;  // Such as "span.note".
    uint32_t child_mask = 0;             // The compounds that follow ">".
    Display display;
  };

  static std::optional<Display> parse_display(std::string_view css);
  void add_rules(std::string_view selector_list, Display display);

  std::vector<Rule> rules_;
};

}  // namespace driftless
