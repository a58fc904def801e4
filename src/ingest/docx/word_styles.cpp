#include "ingest/docx/word_styles.h"

#include <absl/strings/ascii.h>

#include "ingest/docx/word_package.h"

namespace driftless {
namespace {

// Also ends a cycle.
constexpr size_t kMaxInheritanceDepth = 32;

void read_integer(pugi::xml_node element, std::optional<int>& property) {
  if (const pugi::xml_attribute value = element.attribute("val"); !property && !value.empty()) {
    property = value.as_int();
  }
}

// Each function sets only the properties that are still unset.
void read_paragraph_properties(pugi::xml_node element, WordProperties& properties) {
  read_integer(element.child("numPr").child("numId"), properties.list_id);
  read_integer(element.child("numPr").child("ilvl"), properties.list_level);
  read_integer(element.child("outlineLvl"), properties.outline_level);
}

void read_run_properties(pugi::xml_node element, WordProperties& properties) {
  if (const pugi::xml_node vanish = element.child("vanish"); !properties.is_hidden && !vanish.empty()) {
    properties.is_hidden = is_switched_on(vanish);
  }
  if (const std::string_view value = get_child_value(element, "vertAlign");
      !properties.vertical_alignment && !value.empty()) {
    properties.vertical_alignment = value;
  }
  read_integer(element.child("position"), properties.vertical_position);
  const pugi::xml_node strike = element.child("strike");
  const pugi::xml_node double_strike = element.child("dstrike");
  if (!properties.is_struck && (!strike.empty() || !double_strike.empty())) {
    properties.is_struck = is_switched_on(strike) || is_switched_on(double_strike);
  }
  if (const std::string_view font = element.child("rFonts").attribute("ascii").value();
      !properties.has_symbol_font && !font.empty()) {
    properties.has_symbol_font = font == "Symbol";
  }
}

void inherit_properties(const WordProperties& base, WordProperties& properties) {
  const auto inherit = [&](auto member) {
    properties.*member = properties.*member ? properties.*member : base.*member;
  };
  properties.list_style_id = properties.list_id ? properties.list_style_id : base.list_style_id;
  inherit(&WordProperties::list_id);
  inherit(&WordProperties::list_level);
  inherit(&WordProperties::outline_level);
  inherit(&WordProperties::is_hidden);
  inherit(&WordProperties::is_struck);
  inherit(&WordProperties::vertical_alignment);
  inherit(&WordProperties::vertical_position);
  inherit(&WordProperties::has_symbol_font);
  inherit(&WordProperties::is_contents_entry);
}

}  // namespace

WordStyles::WordStyles(pugi::xml_node styles) {
  struct Definition {
    WordProperties properties;
    std::string_view base_id;
  };
  absl::flat_hash_map<std::string_view, Definition> definitions;
  for (const pugi::xml_node style : styles.children("style")) {
    const std::string_view id = style.attribute("styleId").value();
    Definition definition{.base_id = get_child_value(style, "basedOn")};
    read_paragraph_properties(style.child("pPr"), definition.properties);
    read_run_properties(style.child("rPr"), definition.properties);
    definition.properties.list_style_id = definition.properties.list_id ? id : "";
    // The names of built-in styles are English in every language.
    const std::string name = absl::AsciiStrToLower(std::string(get_child_value(style, "name")));
    definition.properties.is_contents_entry = name.starts_with("toc ") && absl::ascii_isdigit(name.back());
    definitions[id] = definition;
    if (style.attribute("default").as_bool() &&
        std::string_view(style.attribute("type").value()) == "paragraph") {
      default_paragraph_style_id_ = id;
    }
  }
  definitions.erase("");
  for (const auto& [id, definition] : definitions) {
    WordProperties& properties = styles_[id] = definition.properties;
    auto base = definitions.find(definition.base_id);
    for (size_t depth = 0; base != definitions.end() && depth < kMaxInheritanceDepth; ++depth) {
      inherit_properties(base->second.properties, properties);
      base = definitions.find(base->second.base_id);
    }
  }
}

WordProperties WordStyles::resolve_paragraph(pugi::xml_node paragraph) const {
  const pugi::xml_node element = paragraph.child("pPr");
  const std::string_view style_id = get_child_value(element, "pStyle");
  WordProperties properties;
  read_paragraph_properties(element, properties);
  inherit_properties(resolve_style(style_id.empty() ? default_paragraph_style_id_ : style_id), properties);
  return properties;
}

WordProperties WordStyles::resolve_run(pugi::xml_node run, const WordProperties& paragraph_properties) const {
  const pugi::xml_node element = run.child("rPr");
  WordProperties properties;
  read_run_properties(element, properties);
  inherit_properties(resolve_style(get_child_value(element, "rStyle")), properties);
  inherit_properties(paragraph_properties, properties);
  return properties;
}

WordProperties WordStyles::resolve_style(std::string_view style_id) const {
  const auto style = styles_.find(style_id);
  return style == styles_.end() ? WordProperties() : style->second;
}

}  // namespace driftless
