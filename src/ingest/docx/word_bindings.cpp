#include "ingest/docx/word_bindings.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>

#include "common/text.h"

namespace driftless {
namespace {

// Bounds the time for each control.
constexpr size_t kMaxSiblingCount = 1024;

pugi::xml_node find_indexed_child(pugi::xml_node parent, std::string_view name, size_t position) {
  size_t sibling_count = 0;
  for (const pugi::xml_node child : parent.children()) {
    if (++sibling_count > kMaxSiblingCount) {
      break;
    }
    if (name == child.name() && --position == 0) {
      return child;
    }
  }
  return {};
}

// Reads the paths that Word writes, such as "/ns0:deal[1]/ns0:buyer[2]/@name". Any other selects nothing.
std::string_view select_value(pugi::xml_node node, std::string_view path) {
  while (consume_any_of(path, "/")) {
    const bool is_attribute = consume_any_of(path, "@").has_value();
    std::string_view name = path.substr(0, path.find_first_of("/["));
    path.remove_prefix(name.size());
    name.remove_prefix(name.find(':') + 1);
    if (is_attribute) {
      return node.attribute(std::string(name).c_str()).value();
    }
    size_t position = 1;
    if (consume_any_of(path, "[")) {
      const std::string_view digits = consume_digits(path);
      std::from_chars(digits.data(), digits.data() + digits.size(), position);
      if (!consume_any_of(path, "]")) {
        return "";
      }
    }
    node = find_indexed_child(node, name, position);
  }
  // A value in several pieces, as around a CDATA section, leaves the control its stored text.
  return path.empty() && node.first_child() == node.last_child() ? node.text().get() : "";
}

}  // namespace

std::string_view find_bound_text(const WordParts& parts, pugi::xml_node properties) {
  const pugi::xml_node binding = properties.child("dataBinding");
  if (binding.empty()) {
    return "";
  }
  const auto store = parts.data_stores.find(absl::AsciiStrToUpper(binding.attribute("storeItemID").value()));
  if (store == parts.data_stores.end()) {
    return "";
  }
  const std::string_view whole_value =
      select_value(store->second.parent(), binding.attribute("xpath").value());
  const std::string_view value = trim_white_space(whole_value);
  for (const char* name : {"dropDownList", "comboBox"}) {
    if (const pugi::xml_node list = properties.child(name); !list.empty() && !value.empty()) {
      const pugi::xml_node item =
          list.find_child([&](pugi::xml_node child) { return value == child.attribute("value").value(); });
      const pugi::xml_attribute text = item.attribute("displayText");
      // Only a combo box can show a value that is not among its items.
      return !text.empty() ? text.value() : item.empty() && std::string_view(name) != "comboBox" ? "" : value;
    }
  }
  // A date, a check box or rich text shows its value in another form.
  return properties.child("text").empty() || value.empty() ? "" : whole_value;
}

}  // namespace driftless
