#include "ingest/email/block_selectors.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <bit>

#include "common/text.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

constexpr size_t kMaxRuleCount = 512;
constexpr size_t kMaxCompoundCount = 32;
constexpr size_t kMaxSelectorBytes = 255;
constexpr size_t kMaxClassBytes = 1024;
// The fields of Display::priority, above the count of element names.
constexpr uint64_t kClassPriority = uint64_t{1} << 8;
constexpr uint64_t kIdPriority = uint64_t{1} << 16;
constexpr uint64_t kStyleAttributePriority = uint64_t{1} << 24;
constexpr uint64_t kImportantPriority = uint64_t{1} << 25;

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

void BlockSelectors::add_style_sheet(std::string_view css) {
  const std::string rules = remove_css_comments(css);
  size_t depth = 0;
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
    } else if (depth == 0) {
      if (const std::optional<Display> display = parse_display(piece);
          display && !selector_list.starts_with('@')) {
        add_rules(selector_list, *display);
      }
      selector_list = {};
      begin = offset + 1;
    }
  }
}

// "none" does not count, because hidden text is stored too.
std::optional<BlockSelectors::Display> BlockSelectors::parse_display(std::string_view css) {
  std::optional<Display> display;
  const std::string declarations = absl::AsciiStrToLower(std::string(css));
  for (const absl::string_view declaration : absl::StrSplit(declarations, ';')) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(declaration, absl::MaxSplits(':', 1));
    const std::string_view value = trim_white_space(parts.second);
    const bool is_block = starts_with_any(value, {"block", "flex", "grid", "table", "list-item"});
    const uint64_t priority = value.ends_with("important") ? kImportantPriority : 0;
    if (trim_white_space(parts.first) == "display" &&
        (is_block || starts_with_any(value, {"inline", "contents", "initial", "unset", "revert"})) &&
        (!display || priority >= display->priority)) {
      display = {is_block, priority};
    }
  }
  return display;
}

void BlockSelectors::add_rules(std::string_view selector_list, Display display) {
  for (const absl::string_view selector :
       absl::StrSplit(absl::string_view(selector_list.data(), selector_list.size()), ',')) {
    if (rules_.size() == kMaxRuleCount || selector.size() > kMaxSelectorBytes) {
      continue;
    }
    const std::vector<std::string> tokens = absl::StrSplit(absl::StrReplaceAll(selector, {{">", " > "}}),
                                                           absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty());
    if (tokens.empty() || tokens.size() > kMaxCompoundCount || tokens.front() == ">" ||
        tokens.back() == ">") {
      continue;
    }
    Rule& rule = rules_.emplace_back(Rule{.display = display});
    for (const std::string& token : tokens) {
      if (token == ">") {
        rule.child_mask |= 1U << rule.compounds.size();
      } else {
        rule.compounds.push_back(token);
        rule.display.priority += std::ranges::count(token, '#') * kIdPriority +
                                 std::ranges::count(token, '.') * kClassPriority +
                                 (absl::ascii_isalpha(token.front()) ? 1 : 0);
      }
    }
  }
}

bool BlockSelectors::match_element(const HtmlElement& element, MatchStates& match_states) const {
  Display winner;
  if (const std::optional<Display> display = parse_display(element.style)) {
    winner = {display->is_block, display->priority + kStyleAttributePriority};
  }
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
      } else if (rule.display.priority >= winner.priority) {
        winner = rule.display;
      }
    }
  }
  return winner.is_block;
}

}  // namespace driftless
