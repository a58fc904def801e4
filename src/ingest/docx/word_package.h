// The XML parts of a Word file, which is a ZIP archive (ECMA-376, part 2).
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <pugixml.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace driftless {

// What a Word file and the files embedded in it have used of the limits in file_limits.h.
struct WordUsage {
  size_t unpacked_bytes = 0;
  size_t tag_count = 0;
  size_t embedded_file_count = 0;
  size_t embedding_depth = 0;
};

// A picture or an embedded file.
struct RelatedFile {
  std::string part_name;
  std::string extension;  // In lowercase. That of an imported file follows from its media type.
};

// The root element of each part, which is null if the file lacks that part.
struct WordParts {
  pugi::xml_node document;
  pugi::xml_node styles;
  pugi::xml_node numbering;
  pugi::xml_node footnotes;
  pugi::xml_node endnotes;
  pugi::xml_node comments;
  pugi::xml_node properties;            // The application's, with the page count.
  std::vector<pugi::xml_node> margins;  // Headers and footers.
  bool may_show_even_margins = false;   // Also if the settings are unreadable.
  std::vector<std::string> errors;      // Of the unreadable parts whose text is missing from the others.
  // Headers, footers, charts and diagrams, by the root element of the part that refers to them, and the ID.
  std::map<std::pair<pugi::xml_node, std::string>, pugi::xml_node> related_parts;
  std::map<std::pair<pugi::xml_node, std::string>, RelatedFile> related_files;  // With the same keys.
  // Returns the bytes of one of related_files by its part_name. It refers to the bytes of the Word file.
  std::function<Result<std::string>(const std::string&)> unpack_file;
  std::shared_ptr<WordUsage> usage = std::make_shared<WordUsage>();
  // The values of bound content controls, by the uppercase ID of their store.
  std::map<std::string, pugi::xml_node> data_stores;
  std::vector<std::unique_ptr<pugi::xml_document>> trees;  // They own the elements.
};

// Enforces the limits of file_limits.h before it unpacks or parses a part.
[[nodiscard]] Result<WordParts> read_word_parts(
    std::string_view file_bytes, std::shared_ptr<WordUsage> usage = std::make_shared<WordUsage>());

// Parses one part into parts.trees, and returns its root element. Removes the namespace prefix from all
// names, because files differ in their prefixes, and the elements that hold text have unique local names.
[[nodiscard]] Result<pugi::xml_node> parse_word_part(std::string_view xml, WordParts& parts);

// Returns the root element of the part whose ID is in an attribute of element, or else null.
pugi::xml_node find_related_part(const WordParts& parts, pugi::xml_node element, const char* attribute_name);

// The same for a picture or an embedded file.
const RelatedFile* find_related_file(const WordParts& parts, pugi::xml_node element,
                                     const char* attribute_name);

// Returns the attribute "val" of a child, or else "".
std::string_view get_child_value(pugi::xml_node parent, const char* child_name);

// Whether an element such as <w:vanish/> is present, and is not switched off.
bool is_switched_on(pugi::xml_node element);

}  // namespace driftless
