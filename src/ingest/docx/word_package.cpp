#include "ingest/docx/word_package.h"

#include <absl/strings/ascii.h>
#include <zip.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <optional>

#include "common/text.h"
#include "ingest/file_limits.h"

namespace driftless {
namespace {

namespace fs = std::filesystem;

// Word encrypts a file by wrapping it in the container of its old binary format.
constexpr std::string_view kCompoundFileSignature = "\xD0\xCF\x11\xE0";
constexpr size_t kMaxPartCount = 10'000;

using Archive = std::unique_ptr<zip_t, decltype(&zip_discard)>;

struct Relationship {
  std::string type;  // The last segment of its URI, such as "styles".
  std::string part_name;
  std::string id;
};

template <typename Node>
void remove_prefix(Node node) {
  if (const char* colon = std::strchr(node.name(), ':')) {
    std::array<char, 64> name{};  // The source must not overlap the name. No longer name is ever read.
    std::strncpy(name.data(), colon + 1, name.size() - 1);
    node.set_name(name.data());
  }
}

struct PrefixRemover : pugi::xml_tree_walker {
  bool for_each(pugi::xml_node& node) override {
    remove_prefix(node);
    std::ranges::for_each(node.attributes(), remove_prefix<pugi::xml_attribute>);
    return std::cmp_less(depth(), kMaxElementDepth);
  }
};

Result<Archive> open_archive(std::string_view bytes) {
  if (bytes.starts_with(kCompoundFileSignature)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the file is encrypted, or has Word's old .doc format: save it as .docx without a password");
  }
  zip_error_t error;
  zip_error_init(&error);
  zip_source_t* source = zip_source_buffer_create(bytes.data(), bytes.size(), /*freep=*/0, &error);
  Archive archive(source == nullptr ? nullptr : zip_open_from_source(source, ZIP_RDONLY, &error),
                  zip_discard);
  const std::string cause = zip_error_strerror(&error);
  zip_error_fini(&error);
  if (!archive) {
    zip_source_free(source);
    return make_error(ErrorCode::kInvalidArgument, "the file is damaged, or is no Word file: {}", cause);
  }
  return archive;
}

class PackageReader {
 public:
  PackageReader(Archive archive, std::shared_ptr<WordUsage> usage)
      : archive_(std::move(archive)), usage_(std::move(usage)), parts_{.usage = usage_} {}

  // Call it once.
  Result<WordParts> read_parts() {
    const auto relationships = read_relationships("");
    DRIFTLESS_RETURN_IF_ERROR(relationships);
    const auto main = std::ranges::find(*relationships, "officeDocument", &Relationship::type);
    if (main == relationships->end()) {
      return make_error(ErrorCode::kInvalidArgument, "the file is a ZIP archive, but no Word file");
    }
    DRIFTLESS_RETURN_IF_ERROR(read_related_parts(*relationships, {}));
    const auto related = read_relationships(main->part_name);
    DRIFTLESS_RETURN_IF_ERROR(related);
    DRIFTLESS_RETURN_IF_ERROR(read_related_parts(*related, parts_.document));
    // These come last, so that a part whose failure refuses the file never exceeds a limit because of them.
    read_optional_parts(*relationships);
    read_optional_parts(*related);
    read_graphics(*related, parts_.document);
    for (const auto& [name, root] : story_parts_) {
      read_graphics(record_failure(read_relationships(name)), root);
    }
    read_data_stores(*relationships);
    read_data_stores(*related);
    return std::move(parts_);
  }

  Result<std::string> unpack_part(const std::string& name) {
    zip_stat_t entry{};
    const zip_int64_t index = locate_part(name);
    if (index < 0 || zip_stat_index(archive_.get(), index, 0, &entry) != 0) {
      return make_error(ErrorCode::kInvalidArgument, "is missing, so the file is damaged");
    }
    if (entry.size > kMaxUnpackedBytes - usage_->unpacked_bytes) {
      return make_error(ErrorCode::kTooLarge,
                        "unpacks to {} bytes, the limit for all XML parts and embedded files is {} ({} MiB)",
                        entry.size, kMaxUnpackedBytes, kMaxUnpackedBytes >> 20);
    }
    usage_->unpacked_bytes += entry.size;
    const std::unique_ptr<zip_file_t, decltype(&zip_fclose)> file(zip_fopen_index(archive_.get(), index, 0),
                                                                  zip_fclose);
    if (!file) {
      return make_error(ErrorCode::kInvalidArgument, "is encrypted or damaged: {}",
                        zip_strerror(archive_.get()));
    }
    // Only a read at the end verifies the checksum, and shows that the stated size is true.
    std::string content(entry.size, '\0');
    char extra_byte = 0;
    if (std::cmp_not_equal(zip_fread(file.get(), content.data(), content.size()), content.size()) ||
        zip_fread(file.get(), &extra_byte, 1) != 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "is damaged: it does not match its checksum or its size");
    }
    return content;
  }

 private:
  zip_int64_t locate_part(const std::string& name) const {
    const zip_int64_t index = zip_name_locate(archive_.get(), name.c_str(), 0);
    return index >= 0 ? index : zip_name_locate(archive_.get(), name.c_str(), ZIP_FL_NOCASE);
  }

  Result<pugi::xml_node> parse_part(const std::string& xml) {
    usage_->tag_count += std::ranges::count(xml, '<');
    if (usage_->tag_count > kMaxXmlTagCount) {
      return make_error(ErrorCode::kTooLarge, "brings the file to {} XML tags, the limit is {}",
                        usage_->tag_count, kMaxXmlTagCount);
    }
    return parse_word_part(xml, parts_);
  }

  Result<pugi::xml_node> read_part(const std::string& name) {
    if (parts_.trees.size() == kMaxPartCount) {
      return make_error(ErrorCode::kTooLarge, "the file has over {} XML parts", kMaxPartCount);
    }
    return unpack_part(name)
        .and_then([&](const std::string& xml) { return parse_part(xml); })
        .map_error([&](const Error& error) {
          return Error{error.code, fmt::format("its part {} {}", make_printable(abbreviate_text(name, 80)),
                                               error.message)};
        });
  }

  // source_name is empty for the package itself.
  Result<std::vector<Relationship>> read_relationships(const fs::path& source_name) {
    const std::string name =
        source_name.parent_path() / "_rels" / (source_name.filename().native() + ".rels");
    std::vector<Relationship> relationships;
    if (locate_part(name) < 0) {
      return relationships;
    }
    const Result<pugi::xml_node> root = read_part(name);
    DRIFTLESS_RETURN_IF_ERROR(root);
    for (const pugi::xml_node element : root->children("Relationship")) {
      const std::string_view type = element.attribute("Type").value();
      const fs::path target = "/" / source_name.parent_path() / element.attribute("Target").value();
      if (std::string_view(element.attribute("TargetMode").value()) != "External") {
        relationships.push_back({std::string(type.substr(type.rfind('/') + 1)),
                                 target.lexically_normal().relative_path(), element.attribute("Id").value()});
      }
    }
    return relationships;
  }

  // Returns null unless the text cannot be read without the part.
  pugi::xml_node* select_destination(const Relationship& relationship) {
    static constexpr auto kMembers = std::to_array<std::pair<std::string_view, pugi::xml_node WordParts::*>>({
        {"officeDocument", &WordParts::document},
        {"styles", &WordParts::styles},
        {"numbering", &WordParts::numbering},
        {"footnotes", &WordParts::footnotes},
        {"endnotes", &WordParts::endnotes},
    });
    for (const auto& [type, member] : kMembers) {
      if (type == relationship.type) {
        return &(parts_.*member);
      }
    }
    return relationship.type == "header" || relationship.type == "footer" ? &parts_.margins.emplace_back()
                                                                          : nullptr;
  }

  // source is the root element of the part that has the relationships.
  Status read_related_parts(const std::vector<Relationship>& relationships, pugi::xml_node source) {
    for (const Relationship& relationship : relationships) {
      if (pugi::xml_node* destination = select_destination(relationship)) {
        const Result<pugi::xml_node> root = read_part(relationship.part_name);
        DRIFTLESS_RETURN_IF_ERROR(root);
        *destination = parts_.related_parts[{source, relationship.id}] = *root;
        if (!source.empty() && destination != &parts_.styles && destination != &parts_.numbering) {
          story_parts_.emplace_back(relationship.part_name, *root);
        }
      }
    }
    return {};
  }

  // Returns an empty value if result is an error, which it adds to WordParts::errors.
  template <typename Value>
  Value record_failure(Result<Value> result) {
    if (!result) {
      parts_.errors.push_back(result.error().message);
    }
    return std::move(result).value_or(Value());
  }

  // The settings and the properties have no text, so a failure to read them needs no message.
  void read_optional_parts(const std::vector<Relationship>& relationships) {
    for (const auto& [type, name, id] : relationships) {
      if (locate_part(name) < 0) {
        continue;
      }
      if (type == "comments") {
        parts_.comments = record_failure(read_part(name));
        story_parts_.emplace_back(name, parts_.comments);
      } else if (type == "settings") {
        const Result<pugi::xml_node> settings = read_part(name);
        parts_.may_show_even_margins = !settings || is_switched_on(settings->child("evenAndOddHeaders"));
      } else if (type == "extended-properties" || type == "extendedProperties") {
        parts_.properties = read_part(name).value_or(pugi::xml_node());
      }
    }
  }

  void read_graphics(const std::vector<Relationship>& relationships, pugi::xml_node source) {
    for (const Relationship& relationship : relationships) {
      if ((relationship.type == "chart" || relationship.type == "diagramData") &&
          locate_part(relationship.part_name) >= 0) {
        parts_.related_parts[{source, relationship.id}] = record_failure(read_part(relationship.part_name));
      } else {
        parts_.related_files[{source, relationship.id}] = {relationship.part_name,
                                                           find_extension(relationship)};
      }
    }
  }

  // The name of an imported part often ends with ".dat" or ".bin".
  std::string find_extension(const Relationship& relationship) {
    static constexpr auto kExtensions = std::to_array<std::pair<std::string_view, std::string_view>>(
        {{"application/vnd.openxmlformats-officedocument.wordprocessingml.", ".docx"},
         {"text/html", ".html"},
         {"application/xhtml", ".html"},
         {"message/rfc822", ".mht"},
         {"multipart/related", ".mht"},
         {"text/plain", ".txt"}});
    const std::string name = absl::AsciiStrToLower("/" + relationship.part_name);
    std::string extension = fs::path(name).extension();
    if (absl::AsciiStrToLower(relationship.type) != "afchunk") {
      return extension;
    }
    if (!media_types_) {
      media_types_.emplace();
      for (const pugi::xml_node entry : read_part("[Content_Types].xml").value_or(pugi::xml_node())) {
        const std::string key =
            entry.attribute("PartName")
                .as_string((std::string(".") + entry.attribute("Extension").value()).c_str());
        (*media_types_)[absl::AsciiStrToLower(key)] = entry.attribute("ContentType").value();
      }
    }
    const std::string_view media_type = (*media_types_)[media_types_->contains(name) ? name : extension];
    const auto* const known = std::ranges::find_if(
        kExtensions, [&](const auto& entry) { return media_type.starts_with(entry.first); });
    return known == kExtensions.end() ? extension : std::string(known->second);
  }

  // Like Word, it ignores an unreadable store, whose controls keep their last text.
  void read_data_stores(const std::vector<Relationship>& relationships) {
    for (const Relationship& relationship : relationships) {
      if (relationship.type == "core-properties") {
        parts_.data_stores["{6C3C8BC8-F283-45AE-878A-BAB7291924A1}"] =
            read_part(relationship.part_name).value_or(pugi::xml_node());
      } else if (relationship.type == "extended-properties") {
        parts_.data_stores["{6668398D-A668-4E3E-A5EB-62B293D839F1}"] = parts_.properties;
      } else if (relationship.type == "customXml") {
        const auto related = read_relationships(relationship.part_name);
        if (related && !related->empty()) {
          const pugi::xml_node properties = read_part(related->front().part_name).value_or(pugi::xml_node());
          parts_.data_stores[absl::AsciiStrToUpper(properties.attribute("itemID").value())] =
              read_part(relationship.part_name).value_or(pugi::xml_node());
        }
      }
    }
  }

  const Archive archive_;
  const std::shared_ptr<WordUsage> usage_;
  WordParts parts_;
  // The names and root elements of the notes, comments, headers and footers.
  std::vector<std::pair<std::string, pugi::xml_node>> story_parts_;
  // By the lowercase name or extension of a part. They are read at the first imported part.
  std::optional<std::map<std::string, std::string_view>> media_types_;
};

std::pair<pugi::xml_node, std::string> make_relationship_key(pugi::xml_node element,
                                                             const char* attribute_name) {
  return {element.root().find_child([](pugi::xml_node node) { return node.type() == pugi::node_element; }),
          element.attribute(attribute_name).value()};
}

}  // namespace

Result<WordParts> read_word_parts(std::string_view file_bytes, std::shared_ptr<WordUsage> usage) {
  Result<Archive> archive = open_archive(file_bytes);
  DRIFTLESS_RETURN_IF_ERROR(archive);
  const auto reader = std::make_shared<PackageReader>(std::move(*archive), std::move(usage));
  Result<WordParts> parts = reader->read_parts();
  if (parts) {
    parts->unpack_file = [reader](const std::string& name) { return reader->unpack_part(name); };
  }
  return parts;
}

Result<pugi::xml_node> parse_word_part(std::string_view xml, WordParts& parts) {
  pugi::xml_document& tree = *parts.trees.emplace_back(std::make_unique<pugi::xml_document>());
  const pugi::xml_parse_result result =
      tree.load_buffer(xml.data(), xml.size(), pugi::parse_default | pugi::parse_ws_pcdata_single);
  if (!result) {
    return make_error(ErrorCode::kInvalidArgument, "is damaged: {} at offset {}", result.description(),
                      result.offset);
  }
  if (PrefixRemover remover; !tree.traverse(remover)) {
    return make_error(ErrorCode::kTooLarge, "nests elements deeper than the limit of {}", kMaxElementDepth);
  }
  return tree.document_element();
}

pugi::xml_node find_related_part(const WordParts& parts, pugi::xml_node element, const char* attribute_name) {
  const auto part = parts.related_parts.find(make_relationship_key(element, attribute_name));
  return part == parts.related_parts.end() ? pugi::xml_node() : part->second;
}

const RelatedFile* find_related_file(const WordParts& parts, pugi::xml_node element,
                                     const char* attribute_name) {
  const auto file = parts.related_files.find(make_relationship_key(element, attribute_name));
  return file == parts.related_files.end() ? nullptr : &file->second;
}

std::string_view get_child_value(pugi::xml_node parent, const char* child_name) {
  return parent.child(child_name).attribute("val").value();
}

bool is_switched_on(pugi::xml_node element) {
  const std::string_view value = element.attribute("val").value();
  return !element.empty() && value != "0" && value != "false" && value != "off";
}

}  // namespace driftless
