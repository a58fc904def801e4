// The source of a document: a string that identifies the file from which it was loaded.
#pragma once

#include <string>
#include <string_view>

namespace driftless {

// The metadata field that holds the source.
inline constexpr std::string_view kSourceField = "document_source";
// Identifies the directory or manifest through which the file was loaded.
inline constexpr std::string_view kLoadField = "document_load";
// A digest of what that load gave the document.
inline constexpr std::string_view kDigestField = "document_digest";

inline bool is_load_field(std::string_view field) {
  return field == kSourceField || field == kLoadField || field == kDigestField;
}

// With the value "allow", a file may amend a document that has another source, or none.
inline constexpr std::string_view kSourceChangeHeader = "Source-Change";

// metadata has the form of Passage::metadata. Returns an empty string if it has no source.
std::string find_document_source(std::string_view metadata);

}  // namespace driftless
