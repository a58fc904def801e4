// Decides which stored document a line with alternative IDs changes, and whether that could overwrite another
// contract or copy one outside its wall. Has no I/O.
#pragma once

#include "gateway/documents/document_change.h"

namespace driftless {

// Returns the source of the file that line stores, or an empty string if it does not come from a file.
std::string get_line_source(const DocumentLine& line);

// Whether only its text can show that line comes from the file of the document that it amends.
bool needs_text_digest(const DocumentLine& line, std::string_view id, const DocumentChange& target,
                       const DocumentRules& rules);

// In the functions below, ids and changes are as for apply_document_line.

// Returns the index in ids of the document that line changes.
size_t find_target_index(const DocumentLine& line, std::span<const std::string> ids,
                         std::span<const DocumentChange> changes);

// Returns the line's best matches among the documents in ids that exist.
std::vector<StoredCopy> list_compared_copies(const DocumentLine& line, std::span<const std::string> ids,
                                             std::span<const DocumentChange> changes,
                                             const CopyTable& copy_table);

// Fails with kConflict if writing line as ids[target_index] with new_metadata may replace another file's
// document, or may copy a document without one of its fields. Fails with kForbidden if one of
// line.possible_duplicates is hidden.
[[nodiscard]] Status check_file_identity(const DocumentLine& line, size_t target_index,
                                         std::string_view new_metadata, std::span<const std::string> ids,
                                         std::span<const DocumentChange> changes, const CopyTable& copy_table,
                                         const DocumentRules& rules);

// Returns the copies for which check_file_identity would fail if it had no other reason.
std::vector<std::string> list_conflicting_copies(const DocumentLine& line, size_t target_index,
                                                 std::string_view new_metadata,
                                                 std::span<const std::string> ids,
                                                 std::span<const DocumentChange> changes,
                                                 const CopyTable& copy_table, const DocumentRules& rules);

}  // namespace driftless
