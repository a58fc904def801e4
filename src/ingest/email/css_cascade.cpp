#include "ingest/email/css_cascade.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <bit>

#include "common/text.h"
#include "ingest/email/media_queries.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

constexpr size_t kMaxRuleCount = 512;  // Of those with effects, and of the others.
constexpr size_t kMaxCompoundCount = 32;
constexpr size_t kMaxSelectorBytes = 255;
constexpr size_t kMaxClassBytes = 1024;
// The fields of Declaration::priority, above the count of element names.
constexpr uint32_t kClassPriority = uint32_t{1} << 8;
constexpr uint32_t kIdPriority = uint32_t{1} << 16;
constexpr uint32_t kStyleAttributePriority = uint32_t{1} << 24;
constexpr uint32_t kImportantPriority = uint32_t{1} << 25;

std::string remove_css_comments(std::string_view css) {
  std::string result;
  while (!css.empty()) {
    const size_t begin = std::min(css.find("/*"), css.size());
    result += css.substr(0, begin);
    const size_t end = css.find("*/", begin + 2);
    css.remove_prefix(end == std::string_view::npos ? css.size() : end + 2);
  }
  return result;
}

// Removes the text within parentheses and brackets, which may have commas and spaces.
std::string remove_selector_arguments(std::string_view selector_list) {
  std::string result;
  size_t depth = 0;
  for (const char byte : selector_list) {
    if (depth == 0) {
      result += byte;
    }
    depth =
        byte == '(' || byte == '[' ? depth + 1 : depth - ((byte == ')' || byte == ']') && depth != 0 ? 1 : 0);
  }
  return result;
}

// Returns the name, classes and ID with which the last compound of selector starts. Without those, it is "*"
// for a position, "a" for a link, and empty for an attribute or a state, which hardly any element has.
std::string_view find_selector_subject(std::string_view selector) {
  selector.remove_prefix(selector.find_last_of(" \t\r\n>+~") + 1);
  const std::string_view subject = selector.substr(0, selector.find_first_of(":["));
  if (!subject.empty() && subject != "*") {
    return subject;
  }
  selector.remove_prefix(subject.size());
  if (starts_with_any(selector, {":link", ":visited", ":any-link"})) {
    return "a";
  }
  return starts_with_any(selector, {"[", ":hover", ":active", ":focus"}) ? "" : "*";
}

bool has_class(std::string_view classes, std::string_view name) {
  const absl::string_view list(classes.data(), std::min(classes.size(), kMaxClassBytes));
  return absl::c_linear_search(absl::StrSplit(list, absl::ByAnyChar(" \t\r\n")),
                               absl::string_view(name.data(), name.size()));
}

bool matches_compound_selector(const HtmlElement& element, std::string_view selector) {
  while (!selector.empty()) {
    const std::string_view simple = selector.substr(0, selector.find_first_of(".#", 1));
    selector.remove_prefix(simple.size());
    const bool is_match = simple.front() == '.'   ? has_class(element.classes, simple.substr(1))
                          : simple.front() == '#' ? element.id == simple.substr(1)
                                                  : simple == "*" || simple == element.name;
    if (!is_match) {
      return false;
    }
  }
  return true;
}

}  // namespace

void CssCascade::add_style_sheet(std::string_view css) {
  constexpr std::string_view kMediaKeyword = "@media";
  const std::string rules = remove_css_comments(css);
  size_t depth = 0;  // Without the @media rules that apply.
  size_t begin = 0;
  std::string_view selector_list;
  for (size_t offset = rules.find_first_of("{};"); offset != std::string::npos;
       offset = rules.find_first_of("{};", offset + 1)) {
    const std::string_view piece = std::string_view(rules).substr(begin, offset - begin);
    const bool is_opening = rules[offset] == '{';
    depth = is_opening ? depth + 1 : depth - (rules[offset] == '}' && depth != 0 ? 1 : 0);
    if (is_opening && depth == 1) {
      selector_list = trim_white_space(piece);
      begin = offset + 1;
      if (absl::AsciiStrToLower(std::string(selector_list.substr(0, kMediaKeyword.size()))) ==
              kMediaKeyword &&
          matches_desktop_screen(selector_list.substr(kMediaKeyword.size()))) {
        depth = 0;
      }
    } else if (depth == 0) {
      if (!selector_list.starts_with('@')) {
        add_rules(selector_list, parse_declarations(piece));
      }
      selector_list = {};
      begin = offset + 1;
    }
  }
}

CssCascade::Declarations CssCascade::parse_declarations(std::string_view css) {
  Declarations declarations;
  const std::string lowercase_css = absl::AsciiStrToLower(std::string(css));
  for (const absl::string_view text : absl::StrSplit(lowercase_css, ';', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits(':', 1));
    const std::string_view name = trim_white_space(parts.first);
    const std::string_view value = trim_white_space(parts.second);
    const auto select_effect = [&](Effect effect, Words prefixes) {
      return starts_with_any(value, prefixes) ? effect : 0;
    };
    const auto set_effects = [&](Property property, int effects) {
      const uint32_t priority = 1 + (value.ends_with("important") ? kImportantPriority : 0);
      if (priority >= declarations[property].priority) {
        declarations[property] = {static_cast<uint8_t>(effects), priority};
      }
    };
    if (name == "display") {
      // "none" does not count, because hidden text is stored too.
      if (const int effects = select_effect(kBlock, {"block", "flex", "grid", "table", "list-item"}) |
                              select_effect(kBlockChildren, {"grid", "inline-grid"}) |
                              select_effect(kFlex, {"flex", "inline-flex"});
          effects != 0 || starts_with_any(value, {"inline", "contents", "initial", "unset", "revert"})) {
        set_effects(kDisplay, effects);
      }
    } else if (name == "flex-direction" || name == "flex-flow") {
      set_effects(kFlexDirection, select_effect(kSpacedItems, {"column"}));
    } else if (name == "justify-content") {
      set_effects(kJustifyContent, select_effect(kSpacedItems, {"space-"}));
    } else if (name == "gap" || name == "column-gap") {
      set_effects(kGap, value.find_first_of("123456789") != std::string_view::npos ? kSpacedItems : 0);
    } else if (name == "float") {
      set_effects(kFloat, select_effect(kBlock, {"right"}));  // A large initial floats left of its word.
    } else if (name == "text-decoration" || name == "text-decoration-line") {
      set_effects(kDecoration, absl::StrContains(parts.second, "line-through") ? kStruck : 0);
    } else if (name == "text-line-through") {
      set_effects(kLineThrough, value.starts_with("none") ? 0 : kStruck);  // Word writes it.
    } else if (name == "vertical-align") {
      set_effects(kVerticalAlign,
                  select_effect(kSuperscript, {"super"}) | select_effect(kSubscript, {"sub"}));
    }
  }
  return declarations;
}

void CssCascade::merge_declarations(const Declarations& later, uint32_t added_priority,
                                    Declarations& winners) {
  for (size_t index = 0; index < kPropertyCount; ++index) {
    if (const auto [effects, priority] = later[index];
        priority != 0 && priority + added_priority >= winners[index].priority) {
      winners[index] = {effects, priority + added_priority};
    }
  }
}

void CssCascade::add_rules(std::string_view selector_list, const Declarations& declarations) {
  Declarations resets;
  for (const Property property : {kDecoration, kLineThrough, kVerticalAlign}) {
    if (const auto [effects, priority] = declarations[property]; priority != 0 && effects == 0) {
      // The selector's specificity is unknown, so it outranks that of any other.
      resets[property].priority = priority + kStyleAttributePriority / 2;
    }
  }
  const std::string selectors = remove_selector_arguments(selector_list);
  for (const absl::string_view piece : absl::StrSplit(selectors, ',')) {
    const std::string_view selector = trim_white_space({piece.data(), piece.size()});
    if (selector.find_first_of(":[+~") == std::string_view::npos) {
      add_rule(selector, declarations);
    } else {
      add_rule(find_selector_subject(selector), resets);
    }
  }
}

void CssCascade::add_rule(std::string_view selector, const Declarations& declarations) {
  const bool is_neutral = std::ranges::none_of(declarations, &Declaration::effects);
  if (std::ranges::none_of(declarations, &Declaration::priority) ||
      (is_neutral ? neutral_rule_count_ : rules_.size() - neutral_rule_count_) == kMaxRuleCount ||
      selector.size() > kMaxSelectorBytes) {
    return;
  }
  const std::vector<std::string> tokens =
      absl::StrSplit(absl::StrReplaceAll(std::string(selector), {{">", " > "}}), absl::ByAnyChar(" \t\r\n"),
                     absl::SkipEmpty());
  if (tokens.empty() || tokens.size() > kMaxCompoundCount || tokens.front() == ">" || tokens.back() == ">") {
    return;
  }
  neutral_rule_count_ += is_neutral ? 1 : 0;
  Rule& rule = rules_.emplace_back(Rule{.declarations = declarations});
  for (const std::string& token : tokens) {
    if (token == ">") {
      rule.child_mask |= 1U << rule.compounds.size();
      continue;
    }
    rule.specificity += std::ranges::count(token, '#') * kIdPriority +
                        std::ranges::count(token, '.') * kClassPriority +
                        (absl::ascii_isalpha(token.front()) ? 1 : 0);
    // Only the name of an element ignores case.
    const size_t name_size = std::min(token.find_first_of(".#"), token.size());
    rule.compounds.push_back(absl::AsciiStrToLower(token.substr(0, name_size)) + token.substr(name_size));
  }
}

CssStyle CssCascade::match_element(const HtmlElement& element, MatchStates& match_states) const {
  Declarations winners;
  merge_declarations(parse_declarations(element.style), kStyleAttributePriority, winners);
  match_states.resize(rules_.size());
  for (size_t rule_index = 0; rule_index < rules_.size(); ++rule_index) {
    const Rule& rule = rules_[rule_index];
    uint32_t& state = match_states[rule_index];
    uint32_t candidates = state | 1U;
    state &= ~rule.child_mask;
    for (; candidates != 0; candidates &= candidates - 1) {
      const size_t index = std::countr_zero(candidates);
      if (!matches_compound_selector(element, rule.compounds[index])) {
        continue;
      }
      if (index + 1 < rule.compounds.size()) {
        state |= 2U << index;
      } else {
        merge_declarations(rule.declarations, rule.specificity, winners);
      }
    }
  }
  const auto has_effect = [&](Effect effect) {
    return std::ranges::any_of(winners,
                               [&](const Declaration& winner) { return (winner.effects & effect) != 0; });
  };
  return {has_effect(kBlock), has_effect(kBlockChildren) || (has_effect(kFlex) && has_effect(kSpacedItems)),
          has_effect(kStruck), has_effect(kSuperscript), has_effect(kSubscript)};
}

}  // namespace driftless
