// Computes the CSS properties of an element that separate its words from others, or strike them through.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace driftless {

struct HtmlElement {
  std::string_view name;  // In lowercase.
  std::string_view id;
  std::string_view classes;
  std::string_view style;
};

// Without what the element inherits, or has by its name.
struct CssStyle {
  bool is_block = false;
  bool has_block_children = false;  // It is a grid, or a flex container that sets its items apart.
  bool is_struck = false;
  bool is_superscript = false;
  bool is_subscript = false;
};

// Knows the selectors that consist of names, classes and IDs, with descendant and child combinators.
// Any other selector can only undo a strike or a vertical alignment, for every element that it may match.
class CssCascade {
 public:
  // For each rule, a bit mask of the compound selectors that a child of an element may match next.
  using MatchStates = std::vector<uint32_t>;

  // Ignores the rules within at-rules, apart from @media rules that apply to a desktop's screen.
  void add_style_sheet(std::string_view css);

  // match_states are those of the element's parent, and become its own.
  CssStyle match_element(const HtmlElement& element, MatchStates& match_states) const;

 private:
  enum Property : uint8_t {
    kDisplay,
    kFloat,
    kDecoration,
    kLineThrough,
    kVerticalAlign,
    kFlexDirection,
    kJustifyContent,
    kGap,
    kPropertyCount
  };
  // The effects of a property's value, as a bit mask.
  enum Effect : uint8_t {
    kBlock = 1,
    kBlockChildren = 2,
    kStruck = 4,
    kSuperscript = 8,
    kSubscript = 16,
    kFlex = 32,
    kSpacedItems = 64
  };
  struct Declaration {
    uint8_t effects = 0;
    uint32_t priority = 0;  // Importance, origin and specificity. 0 if the property is not declared.
  };
  using Declarations = std::array<Declaration, kPropertyCount>;
  struct Rule {
    std::vector<std::string> compounds;  // Such as "span.note".
    uint32_t child_mask = 0;             // The compounds that follow ">".
    uint32_t specificity = 0;
    Declarations declarations;
  };

  static Declarations parse_declarations(std::string_view css);
  // Of two declarations with equal priority, that in later wins.
  static void merge_declarations(const Declarations& later, uint32_t added_priority, Declarations& winners);
  void add_rules(std::string_view selector_list, const Declarations& declarations);
  void add_rule(std::string_view selector, const Declarations& declarations);

  std::vector<Rule> rules_;
  size_t neutral_rule_count_ = 0;  // Of those that only undo the effects of others.
};

}  // namespace driftless
