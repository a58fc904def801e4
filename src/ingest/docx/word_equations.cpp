#include "ingest/docx/word_equations.h"

#include <algorithm>
#include <array>
#include <string_view>

#include "ingest/docx/word_package.h"

namespace driftless {
namespace {

// Whether an argument needs parentheses.
bool is_compound_argument(pugi::xml_node argument) {
  return std::ranges::any_of(argument.children(), [](pugi::xml_node child) {
    const std::string_view name = child.name();
    const std::string_view text = child.child("t").text().get();
    return name == "f" || name == "nary" ||
           std::ranges::any_of(std::array{"+", "-", "−", "×", "·", "*", "/", "÷", "=", "±"},
                               [&](const char* sign) { return text.find(sign) != std::string_view::npos; });
  });
}

std::string get_equation_character(pugi::xml_node properties, const char* name, const char* default_value) {
  return properties.child(name).empty() ? default_value : std::string(get_child_value(properties, name));
}

EquationMarks enclose_argument(pugi::xml_node argument, const std::string& sign) {
  if (argument.find_node([](pugi::xml_node node) { return std::string_view(node.name()) == "t"; }).empty()) {
    return {.is_separate = false};
  }
  return is_compound_argument(argument) ? EquationMarks{sign + "(", ")", false}
                                        : EquationMarks{sign, "", false};
}

}  // namespace

EquationMarks get_equation_marks(pugi::xml_node element) {
  const std::string_view name = element.name();
  const pugi::xml_node parent = element.parent();
  const std::string_view parent_name = parent.name();
  if (name == "num") {
    return enclose_argument(element, "");
  }
  if (name == "den") {
    return enclose_argument(element, get_child_value(parent.child("fPr"), "type") == "noBar" ? " " : "/");
  }
  if (name == "sup" || name == "sub" || name == "lim") {
    return enclose_argument(element, name == "sup" || parent_name == "limUpp" ? "^" : "_");
  }
  if (name == "nary") {
    return {get_equation_character(element.child("naryPr"), "chr", "∫"), ""};
  }
  if (name == "d") {
    return {get_equation_character(element.child("dPr"), "begChr", "("),
            get_equation_character(element.child("dPr"), "endChr", ")")};
  }
  if (name == "e" && parent_name == "d") {
    const bool is_first = element.previous_sibling("e").empty();
    return {is_first ? "" : get_equation_character(parent.child("dPr"), "sepChr", "|") + " ", "", false};
  }
  if (name == "e" &&
      (parent_name == "rad" || parent_name == "sSup" || parent_name == "sSub" || parent_name == "sSubSup")) {
    return enclose_argument(element, parent_name == "rad" ? "√" : "");
  }
  return {.is_separate = name != "ins" && name != "moveTo" && !element.first_child().empty()};
}

}  // namespace driftless
