#include "ingest/docx/word_numbering.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/text.h"
#include "ingest/docx/number_format.h"
#include "ingest/docx/word_package.h"
#include "ingest/splitting/clause_marker.h"

namespace driftless {
namespace {

constexpr size_t kMaxLabelBytes = 128;
constexpr int kMaxStartNumber = 32767;
// Word's own limit is 2,047 definitions. Each list takes 700 bytes.
constexpr size_t kMaxListCount = 100'000;
// The ID of the list NumberDefault. Those of the other predefined lists follow it.
constexpr int kDefaultListId = -3;

int read_start(pugi::xml_node element) {
  return std::clamp(element.attribute("val").as_int(), 0, kMaxStartNumber);
}

// Reduces "Section 8.1." to "8.1", as for a number that is typed.
std::string shorten_label(const std::string& label) {
  if (const auto marker = parse_clause_marker(label); marker && !marker->label.empty()) {
    return marker->label;
  }
  std::string_view text = trim_white_space(label);
  text = text.substr(0, text.find_last_not_of(".:- ") + 1);
  return std::string(text.substr(0, text.ends_with("、") ? text.rfind("、") : text.size()));
}

}  // namespace

WordNumbering::WordNumbering(pugi::xml_node numbering, const WordStyles& styles) {
  absl::flat_hash_map<int, Levels> definitions;
  absl::flat_hash_map<int, std::string_view> linked_style_ids;
  absl::flat_hash_map<int, std::string_view> names;
  absl::flat_hash_map<int, int> definition_ids;
  for (const pugi::xml_node definition : numbering.children("abstractNum")) {
    if (definitions.size() == kMaxListCount) {
      break;
    }
    const int id = definition.attribute("abstractNumId").as_int();
    Levels& levels = definitions[id];
    for (const pugi::xml_node level : definition.children("lvl")) {
      read_level(level, levels);
    }
    linked_style_ids[id] = get_child_value(definition, "numStyleLink");
    names[id] = get_child_value(definition, "name");
  }
  for (const pugi::xml_node list : numbering.children("num")) {
    definition_ids[list.attribute("numId").as_int()] = list.child("abstractNumId").attribute("val").as_int();
  }
  for (const pugi::xml_node element : numbering.children("num")) {
    const int list_id = element.attribute("numId").as_int();
    int definition_id = definition_ids[list_id];
    // A definition may only name a numbering style, whose list has the levels.
    if (const std::optional<int> linked_id = styles.resolve_style(linked_style_ids[definition_id]).list_id) {
      definition_id = definition_ids[*linked_id];
    }
    if (list_id == 0 || !definitions.contains(definition_id) || lists_.size() == kMaxListCount) {
      continue;
    }
    if (const std::string_view name = names[definition_id]; !name.empty()) {
      list_ids_.try_emplace(name, list_id);
    }
    List& list = lists_[list_id] = {definition_id, definitions[definition_id]};
    for (const pugi::xml_node level_override : element.children("lvlOverride")) {
      read_level(level_override.child("lvl"), list.levels);
      const size_t index = level_override.attribute("ilvl").as_uint();
      if (const pugi::xml_node start = level_override.child("startOverride");
          !start.empty() && index < kLevelCount) {
        list.start_overrides[index] = read_start(start);
      }
    }
  }
  add_predefined_lists();
}

void WordNumbering::add_predefined_lists() {
  using Texts = std::array<std::string_view, kLevelCount>;
  const auto add_list = [&](std::string_view name, int id, const Texts& formats, const Texts& patterns) {
    List& list = lists_[id] = {.definition_id = id};
    for (size_t index = 0; index < kLevelCount; ++index) {
      list.levels[index] = {.format = formats[index], .pattern = patterns[index], .start = 1};
    }
    list_ids_.try_emplace(name, id);
  };
  constexpr std::string_view kDecimal = "decimal";
  constexpr std::string_view kLetter = "lowerLetter";
  constexpr std::string_view kRoman = "lowerRoman";
  add_list("NumberDefault", kDefaultListId,
           {kDecimal, kLetter, kRoman, kDecimal, kLetter, kRoman, kDecimal, kLetter, kRoman},
           {"%1)", "%2)", "%3)", "(%4)", "(%5)", "(%6)", "%7.", "%8.", "%9."});
  add_list("OutlineDefault", kDefaultListId + 1,
           {"upperRoman", "upperLetter", kDecimal, kLetter, kDecimal, kLetter, kRoman, kLetter, kRoman},
           {"%1.", "%2.", "%3.", "%4)", "(%5)", "(%6)", "(%7)", "(%8)", "(%9)"});
  Texts legal_formats;
  legal_formats.fill(kDecimal);
  Texts legal_patterns;
  for (size_t index = 0; index < kLevelCount; ++index) {
    legal_patterns[index] = std::string_view("%1.%2.%3.%4.%5.%6.%7.%8.%9.").substr(0, 3 * (index + 1));
  }
  add_list("LegalDefault", kDefaultListId + 2, legal_formats, legal_patterns);
}

void WordNumbering::read_level(pugi::xml_node element, Levels& levels) {
  const size_t index = element.attribute("ilvl").as_uint();
  if (element.empty() || index >= kLevelCount) {
    return;
  }
  // A custom format has a standard one as its fallback.
  const pugi::xml_node fallback = element.child("AlternateContent").child("Fallback");
  levels[index] = {
      .format = get_child_value(fallback.empty() ? element : fallback, "numFmt"),
      .pattern = get_child_value(element, "lvlText").substr(0, kMaxLabelBytes),
      .style_id = get_child_value(element, "pStyle"),
      .start = read_start(element.child("start")),
      .restarting_level_count = element.child("lvlRestart").attribute("val").as_uint(kLevelCount),
      .is_legal = is_switched_on(element.child("isLgl"))};
}

std::string WordNumbering::format_label(const List& list, const Counters& counters, size_t level_index) {
  const Level& level = list.levels[level_index];
  if (level.format == "bullet") {
    return level.pattern.empty() ? "" : "•";
  }
  std::string label;
  for (std::string_view rest = level.pattern; !rest.empty() && label.size() < kMaxLabelBytes;
       rest.remove_prefix(1)) {
    if (rest.size() < 2 || rest[0] != '%' || rest[1] < '1' || rest[1] > '9') {
      label += rest.front();
      continue;
    }
    rest.remove_prefix(1);
    const size_t index = rest.front() - '1';
    const std::string_view format = list.levels[index].format;
    label += format_list_number(counters[index].value_or(list.levels[index].start),
                                level.is_legal && format != "decimalZero" ? "decimal" : format);
  }
  return is_valid_utf8(label) ? label : make_printable(label);
}

// Returns "" for an item. A label without its parent's number is cited with it, as "8.1" for "1." below "8.".
std::string WordNumbering::format_citation(const List& list, const Counters& counters, size_t level_index) {
  const Level& level = list.levels[level_index];
  const size_t placeholder_count = std::ranges::count(level.pattern, '%');
  const bool is_item = level.format == "bullet" || level.format == "none" || placeholder_count == 0 ||
                       level.pattern.find(')') != std::string_view::npos ||
                       level.pattern.find("）") != std::string_view::npos ||
                       (placeholder_count == 1 && !level.is_legal &&
                        (level.format.starts_with("lower") || level.format.ends_with("Lower")));
  if (is_item) {
    return "";
  }
  std::string citation = shorten_label(format_label(list, counters, level_index));
  if (level_index == 0 || placeholder_count > 1 || level.restarting_level_count == 0) {
    return citation;
  }
  const Level& parent_level = list.levels[level_index - 1];
  const std::string parent = format_citation(list, counters, level_index - 1);
  if (parent.empty()) {
    return parent_level.format == "none" || parent_level.pattern.find('%') == std::string_view::npos
               ? citation
               : "";
  }
  return fmt::format("{}{}{}", parent, parent.find(' ') == std::string::npos ? "." : ", ", citation);
}

ListLabel WordNumbering::count_paragraph(const WordProperties& properties, State& state) const {
  const auto entry = lists_.find(properties.list_id.value_or(0));
  if (entry == lists_.end() || entry->first < 0) {
    return {};
  }
  const List& list = entry->second;
  // A style without a level has the one that names it.
  const size_t style_level_index =
      std::ranges::find(list.levels, properties.list_style_id, &Level::style_id) - list.levels.begin();
  const size_t level_index =
      properties.list_level.value_or(properties.list_style_id.empty() || style_level_index == kLevelCount
                                         ? 0
                                         : static_cast<int>(style_level_index));
  if (level_index >= kLevelCount) {
    return {};
  }
  const Counters& counters = count_item({entry->first, level_index}, std::nullopt, state);
  ListLabel label{format_label(list, counters, level_index),
                  {.clause = format_citation(list, counters, level_index)},
                  state.last_position};
  label.style.clause_level = label.style.clause.empty() ? 0 : static_cast<int>(level_index) + 1;
  return label;
}

std::string WordNumbering::count_field(const ListField& field, bool follows_text, ListPosition& position,
                                       State& state) const {
  const ListPosition previous = position.list_id != 0 ? position : state.last_position;
  const auto named = list_ids_.find(field.list_name);
  const int list_id = named != list_ids_.end() ? named->second
                      : previous.list_id != 0  ? previous.list_id
                                               : kDefaultListId;
  int level = 1;
  if (list_id == position.list_id) {
    level = static_cast<int>(position.level_index) + (position.follows_text ? 1 : 2);
  } else if (list_id == previous.list_id && (named == list_ids_.end() || list_id > 0)) {
    level = static_cast<int>(previous.level_index) + 1;
  }
  position = {list_id, static_cast<size_t>(std::clamp<int>(field.level.value_or(level), 1, kLevelCount) - 1),
              follows_text};
  const std::optional<int> start_number =
      field.start ? std::optional(std::clamp(*field.start, 0, kMaxStartNumber)) : std::nullopt;
  return format_label(lists_.at(list_id), count_item(position, start_number, state), position.level_index);
}

const WordNumbering::Counters& WordNumbering::count_item(const ListPosition& position,
                                                         std::optional<int> start_number,
                                                         State& state) const {
  state.last_position = position;
  const size_t level_index = position.level_index;
  const List& list = lists_.at(position.list_id);
  Counters& counters = state.counters[list.definition_id];
  for (size_t index = 0; index < kLevelCount; ++index) {
    std::optional<int>& counter = counters[index];
    const Level& level = list.levels[index];
    if (index > level_index) {
      counter = level_index < level.restarting_level_count ? std::nullopt : counter;
    } else if (index == level_index || !counter) {
      const bool is_overridden =
          list.start_overrides[index] && state.used_levels.emplace(position.list_id, index).second;
      counter = is_overridden ? *list.start_overrides[index] : counter ? *counter + 1 : level.start;
    }
  }
  if (start_number) {
    counters[level_index] = start_number;
  }
  return counters;
}

}  // namespace driftless
