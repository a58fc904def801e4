#include "ingest/email/block_selectors.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/text.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

constexpr size_t kMaxSelectorCount = 256;
constexpr size_t kMaxSelectorBytes = 255;
constexpr size_t kMaxClassBytes = 1024;

bool has_block_display(std::string_view css) {
  const std::string declarations = absl::AsciiStrToLower(std::string(css));
  for (const absl::string_view declaration : absl::StrSplit(declarations, ';')) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(declaration, absl::MaxSplits(':', 1));
    if (trim_white_space(parts.first) == "display" &&
        starts_with_any(trim_white_space(parts.second), {"block", "flex", "grid", "table", "list-item"})) {
      return true;
    }
  }
  return false;
}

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
      if (!selector_list.starts_with('@') && has_block_display(piece)) {
        add_selectors(selector_list);
      }
      selector_list = {};
      begin = offset + 1;
    }
  }
}

void BlockSelectors::add_selectors(std::string_view selector_list) {
  for (const absl::string_view selector :
       absl::StrSplit(absl::string_view(selector_list.data(), selector_list.size()), ',')) {
    if (selectors_.size() < kMaxSelectorCount && selector.size() <= kMaxSelectorBytes) {
      std::vector<std::string> compounds =
          absl::StrSplit(selector, absl::ByAnyChar(" \t\r\n>"), absl::SkipEmpty());
      if (!compounds.empty()) {
        selectors_.push_back(std::move(compounds));
      }
    }
  }
}

bool BlockSelectors::match_element(const HtmlElement& element, MatchCounts& match_counts) const {
  bool is_block = has_block_display(element.style);
  match_counts.resize(selectors_.size());
  for (size_t index = 0; index < selectors_.size(); ++index) {
    if (matches_compound_selector(element, selectors_[index][match_counts[index]])) {
      const bool is_last = match_counts[index] + 1U == selectors_[index].size();
      is_block |= is_last;
      match_counts[index] += is_last ? 0 : 1;
    }
  }
  return is_block;
}

}  // namespace driftless
