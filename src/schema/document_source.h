// The source of a document: a string that identifies the file from which it was loaded.
#pragma once

#include <string>
#include <string_view>

namespace driftless {

// The metadata field that holds the source.
inline constexpr std::string_view kSourceField = "document_source";
// Starts each source that `load` writes.
inline constexpr std::string_view kFileSourcePrefix = "file-";
// Identifies the directory or manifest through which the file was loaded. Before a sync deletes a
// document, it makes this a list of that value and a random mark.
inline constexpr std::string_view kLoadField = "document_load";
inline constexpr std::string_view kDeleteMarkPrefix = "deleting-";
// A digest of what that load gave the document.
inline constexpr std::string_view kDigestField = "document_digest";
// A list of the digest of the file's bytes, by which a filter finds copies, and of the state of the sync.
inline constexpr std::string_view kContentField = "document_content";
// Only an attachment has it: what its ID has after that of the outermost e-mail and a "/".
inline constexpr std::string_view kAttachmentField = "document_attachment";

inline bool is_load_field(std::string_view field) {
  return field == kSourceField || field == kLoadField || field == kDigestField || field == kContentField ||
         field == kAttachmentField;
}

// With the value "allow", a file may amend a document that has another source, or none.
inline constexpr std::string_view kSourceChangeHeader = "Source-Change";

// With the value "keep", a file that would lift a later wall keeps the stored values of that wall's fields.
inline constexpr std::string_view kLaterWallsHeader = "Later-Walls";

// In a delete line of a document: the hash that /v1/files/list has returned, which the document must still
// have. The message of the refusal starts with this name.
inline constexpr std::string_view kMetadataHashField = "metadata_hash";

// An object in a document line whose ID is a list. See line_amendment.h.
inline constexpr std::string_view kAmendmentField = "amendment";

// metadata has the form of Passage::metadata. All return an empty string if it has no such string.
std::string find_document_source(std::string_view metadata);
std::string find_document_digest(std::string_view metadata);
std::string find_document_load(std::string_view metadata);  // Without the mark.

// Whether kLoadField has the mark of a sync.
bool has_delete_mark(std::string_view metadata);

// Whether `load` has read the passage from a file.
bool has_file_source(std::string_view metadata);

// Returns the part of a digest that depends only on the file's bytes.
std::string_view get_bytes_digest(std::string_view digest);

}  // namespace driftless
