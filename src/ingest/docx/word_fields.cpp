#include "ingest/docx/word_fields.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <cstdlib>
#include <vector>

#include "common/text.h"
#include "ingest/code_points.h"
#include "ingest/docx/number_format.h"
#include "ingest/docx/word_package.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

// Removes and returns the first word or quoted text.
std::string_view consume_field_argument(std::string_view& text) {
  text = trim_white_space(text);
  const bool is_quoted = consume_any_of(text, "\"").has_value();
  const std::string_view argument = text.substr(0, text.find_first_of(is_quoted ? "\"" : " \\"));
  text.remove_prefix(std::min(argument.size() + (is_quoted ? 1 : 0), text.size()));
  return argument;
}

// name is a switch such as "\f". Returns nothing if switches lacks it.
std::optional<std::string_view> find_field_switch(std::string_view switches, std::string_view name) {
  const size_t offset = switches.find(name);
  if (offset == std::string_view::npos) {
    return std::nullopt;
  }
  switches.remove_prefix(offset + name.size());
  return consume_field_argument(switches);
}

std::string_view get_selected_entry(pugi::xml_node list) {
  const pugi::xml_node result = list.child("result");
  unsigned index = (result.empty() ? list.child("default") : result).attribute("val").as_uint();
  for (const pugi::xml_node entry : list.children("listEntry")) {
    if (index-- == 0) {
      return entry.attribute("val").value();
    }
  }
  return "";
}

std::string format_symbol_field(std::string_view arguments) {
  const std::string number(consume_field_argument(arguments));
  const auto code = static_cast<int32_t>(
      std::strtoul(number.c_str(), nullptr, number.starts_with("0x") ? 16 : 10) & 0x1FFFFF);
  const std::string_view font = find_field_switch(arguments, "\\f").value_or("");
  if (font == "Symbol") {
    return encode_code_point(decode_symbol_font(code));
  }
  // Word writes the pictures of such fonts as private characters.
  return encode_code_point(font.find("dings") != std::string_view::npos && code < 0x100
                               ? code + 0xF000
                               : decode_windows_1252(code));
}

// Keeps the arguments of the switches, so that "\f(1,2)" becomes "1/2".
std::string format_equation_field(std::string_view code) {
  std::string text;
  std::string open_switches;  // The first letter of each, and a space for a plain parenthesis.
  char pending_switch = ' ';
  // Where the comma is the decimal sign, a semicolon separates the arguments.
  const bool has_semicolon = code.find(';') != std::string_view::npos;
  while (!code.empty()) {
    const char character = *consume_any_of(code, code.substr(0, 1));
    if (character == '\\' && !code.empty() && absl::ascii_isalpha(code.front())) {
      pending_switch = pending_switch == ' ' ? absl::ascii_tolower(code.front()) : pending_switch;
      code.remove_prefix(std::ranges::find_if_not(code, absl::ascii_isalpha) - code.begin());
      code = trim_white_space(code);
      consume_digits(code);
    } else if (character == '\\' && !code.empty()) {
      const bool is_format = code.front() == '*';
      text.append(is_format ? 0 : 1, code.front());
      code.remove_prefix(1);
      if (is_format) {
        consume_field_argument(code);
      }
    } else if (character == '(') {
      open_switches += std::exchange(pending_switch, ' ');
      text += open_switches.back() == ' ' ? "(" : open_switches.back() == 'r' ? " √" : " ";
    } else if (character == ')' && !open_switches.empty()) {
      text += open_switches.back() == ' ' ? ')' : ' ';
      open_switches.pop_back();
    } else if ((character == ',' || character == ';') && !open_switches.empty() &&
               open_switches.back() != ' ' && (character == ';' || !has_semicolon)) {
      text += open_switches.back() == 'f' ? '/' : ' ';
    } else {
      text += character;
    }
  }
  return text;
}

void collect_unclosed_fields(pugi::xml_node parent, std::vector<pugi::xml_node>& open_fields) {
  for (const pugi::xml_node child : parent.children()) {
    const std::string_view name = child.name();
    if (name == "fldChar") {
      const std::string_view type = child.attribute("fldCharType").value();
      if (type == "begin") {
        open_fields.push_back(child);
      } else if (type == "end" && !open_fields.empty()) {
        open_fields.pop_back();
      }
    } else if (name != "txbxContent" && name != "Fallback" && !name.ends_with("Pr")) {
      collect_unclosed_fields(child, open_fields);
    }
  }
}

}  // namespace

std::string get_field_name(std::string_view instruction) {
  return absl::AsciiStrToUpper(std::string(consume_field_argument(instruction)));
}

ListField parse_list_field(std::string_view instruction) {
  const auto parse_switch = [&](std::string_view name) {
    int number = 0;
    const bool is_number =
        absl::SimpleAtoi(std::string(find_field_switch(instruction, name).value_or("")), &number);
    return is_number ? std::optional(number) : std::nullopt;
  };
  consume_field_argument(instruction);
  std::string list_name(consume_field_argument(instruction));
  return {std::move(list_name), parse_switch("\\l"), parse_switch("\\s")};
}

std::set<pugi::xml_node> find_unclosed_fields(pugi::xml_node root) {
  std::vector<pugi::xml_node> open_fields;
  collect_unclosed_fields(root, open_fields);
  return {open_fields.begin(), open_fields.end()};
}

std::optional<std::string> WordFieldEvaluator::compute_text(std::string_view instruction,
                                                            pugi::xml_node form_data, int outline_level) {
  const std::string name = get_field_name(instruction);
  consume_field_argument(instruction);
  if (name == "FORMDROPDOWN") {
    return std::string(get_selected_entry(form_data.child("ddList")));
  }
  if (name == "FORMCHECKBOX") {
    const pugi::xml_node box = form_data.child("checkBox");
    return is_switched_on(box.child(box.child("checked").empty() ? "default" : "checked")) ? "☒" : "☐";
  }
  if (name == "MACROBUTTON" || name == "GOTOBUTTON") {
    consume_field_argument(instruction);
    return std::string(trim_white_space(instruction));
  }
  if (name == "QUOTE" && trim_white_space(instruction).starts_with('"')) {
    return std::string(consume_field_argument(instruction));
  }
  if (name == "SYMBOL") {
    return format_symbol_field(instruction);
  }
  if (name == "EQ") {
    return format_equation_field(instruction);
  }
  if (name.starts_with("AUTONUM")) {
    return count_automatic_number(name, instruction, outline_level);
  }
  const Words invisible_names{"",     "ADDIN",        "ADVANCE",  "ASK",    "FORMTEXT", "HYPERLINK",
                              "NEXT", "NEXTIF",       "NUMPAGES", "PAGE",   "PRINT",    "PRIVATE",
                              "RD",   "SECTIONPAGES", "SET",      "SKIPIF", "TA",       "TC",
                              "XE"};
  const bool is_invisible = std::ranges::count(invisible_names, name) != 0 ||
                            (name == "SEQ" && find_field_switch(instruction, "\\h"));
  return is_invisible ? std::optional<std::string>("") : std::nullopt;
}

std::string WordFieldEvaluator::count_automatic_number(std::string_view name, std::string_view switches,
                                                       int outline_level) {
  const size_t level = std::clamp<int>(outline_level, 0, std::ssize(counters_) - 1);
  ++counters_[level];
  std::fill(counters_.begin() + level + 1, counters_.end(), 0);
  std::string number;
  size_t depth = 0;
  for (size_t index = 0; index < level; ++index) {
    depth += counters_[index] != 0 ? 1 : 0;
    number += name == "AUTONUMLGL" && counters_[index] != 0 ? std::to_string(counters_[index]) + "." : "";
  }
  constexpr std::array<std::string_view, 6> kOutlineFormats{"upperRoman",  "upperLetter", "decimal",
                                                            "lowerLetter", "decimal",     "lowerLetter"};
  const std::string_view style = find_field_switch(switches, "\\*").value_or("");
  const std::string_view format = name == "AUTONUMOUT"
                                      ? kOutlineFormats[std::min(depth, kOutlineFormats.size() - 1)]
                                  : style == "ALPHABETIC" ? "upperLetter"
                                  : style == "alphabetic" ? "lowerLetter"
                                  : style == "ROMAN"      ? "upperRoman"
                                  : style == "roman"      ? "lowerRoman"
                                                          : "decimal";
  number += format_list_number(counters_[level], format);
  return number.append(find_field_switch(switches, "\\e") ? ""
                                                          : find_field_switch(switches, "\\s").value_or("."));
}

}  // namespace driftless
