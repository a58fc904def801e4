// What a load records with each document, in kDigestField and kContentField.
#pragma once

#include <boost/json/object.hpp>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace driftless {

// Links a moved document to the one that it was copied from, so that a later sync can finish the move.
struct MoveLink {
  std::string origin_key;    // Identifies the origin's file.
  std::string origin_state;  // A hash of the origin's metadata and text when it was copied.

  bool operator==(const MoveLink&) const = default;
};

struct LoadRecord {
  std::string bytes_digest;  // Empty for a document of release 0.2.0 or of the API.
  std::string declarations_digest;
  bool has_declared_id = false;
  std::string declared_fields;  // From format_declared_fields().
  size_t document_count = 0;    // Of the file. It shows whether a load has stored all attachments.

  // Release 0.3.0 recorded none of the following.
  uint32_t reader_version = 1;
  std::string text_hash;    // Of the passages that the reader has returned.
  bool is_partial = false;  // The last load covered only a part of the source.
  uint32_t generation = 0;  // Keeps a MoveLink to an earlier document with this ID from matching this one.
  // To its origin, and then to the other documents of the same file that unfinished moves had left.
  std::vector<MoveLink> links;
  // Both are set with links: the state in which the move has written this document.
  std::string copied_text_hash;
  std::string copied_fields_hash;  // From hash_undeclared_fields().
  std::string attachment_digest;   // Of an attachment's own bytes, in the form of bytes_digest.
  std::string directory_hashes;    // See InputFile.
};

std::string format_bytes_digest(std::string_view sha256);
std::string compute_bytes_digest(std::string_view bytes);
// metadata has the form of Passage::metadata.
std::string compute_declarations_digest(std::string_view metadata, std::string_view date_order);

// Returns the value of kDigestField.
std::string format_record_digest(const LoadRecord& record);
// Sets both fields.
void store_load_record(const LoadRecord& record, boost::json::object& metadata);
// digest is the value of kDigestField. Whatever is missing or malformed keeps its default.
LoadRecord parse_load_record(std::string_view digest, const boost::json::object& metadata);

}  // namespace driftless
