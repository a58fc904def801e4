#include "ingest/docx/word_margins.h"

#include <algorithm>
#include <map>
#include <set>

namespace driftless {
namespace {

struct SectionVisitor : pugi::xml_tree_walker {
  explicit SectionVisitor(const WordParts& word_parts) : parts(word_parts) {}

  bool for_each(pugi::xml_node& section) override {
    if (std::string_view(section.name()) != "sectPr" ||
        std::string_view(section.parent().name()).ends_with("Change")) {
      return true;
    }
    has_section = true;
    for (const char* name : {"headerReference", "footerReference"}) {
      for (const pugi::xml_node reference : section.children(name)) {
        const std::string_view type = reference.attribute("type").value();
        current_margins[{type == "first" || type == "even" ? type : "default", name}] =
            find_related_part(parts, reference, "id");
      }
    }
    for (const auto& [key, margin] : current_margins) {
      if ((key.first != "first" || is_switched_on(section.child("titlePg"))) &&
          (key.first != "even" || parts.may_show_even_margins)) {
        visible_margins.insert(margin);
      }
    }
    return true;
  }

  const WordParts& parts;
  // By type and element name. A section inherits those that it does not set.
  std::map<std::pair<std::string_view, std::string_view>, pugi::xml_node> current_margins;
  std::set<pugi::xml_node> visible_margins;
  bool has_section = false;
};

}  // namespace

std::vector<pugi::xml_node> list_visible_margins(const WordParts& parts) {
  std::vector<pugi::xml_node> margins = parts.margins;
  SectionVisitor visitor(parts);
  if (!margins.empty()) {
    pugi::xml_node(parts.document).traverse(visitor);
  }
  std::erase_if(margins, [&](pugi::xml_node margin) {
    return visitor.has_section && !visitor.visible_margins.contains(margin);
  });
  return margins;
}

}  // namespace driftless
