// Decides what the lines of a request do to the stored documents. Has no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <absl/functional/function_ref.h>

#include <boost/json/object.hpp>
#include <span>

#include "common/passages/document_hash.h"
#include "gateway/documents/copy_table.h"

namespace driftless {

using MetadataSet = absl::flat_hash_set<std::string>;

// One document, from its stored state to the one that the lines leave.
struct DocumentChange {
  absl::flat_hash_map<uint64_t, Version> stored_versions;  // By the N of each stored passage ID#N.
  // The distinct metadata of the passages. After a line that is not a delete, it has one element.
  MetadataSet metadata;
  std::string text_digest;  // Of the stored passages, if read_text_digests has set it.
  absl::flat_hash_set<ValueDigest> passage_digests;  // Likewise, of each of their texts.
  // The last line that is accepted for this document, if any. It decides the texts.
  const DocumentLine* line = nullptr;
  absl::flat_hash_set<uint64_t> kept_indexes;  // The passages that are neither written nor deleted.
  bool has_later_write = false;                // Another request has changed it since the first attempt.
};

// Each passage stores its document's metadata. So that a small request cannot fill a disk, the passages of a
// document may be this many times as large as its text and metadata.
inline constexpr size_t kMaxExpansionFactor = 40;
// What the documents of one request may have beyond that, together.
inline constexpr size_t kMaxExcessBytes = size_t{16} << 20;

// What the lines of one request are checked against.
struct DocumentRules {
  Filter mandatory_filter;
  size_t remaining_excess_bytes = kMaxExcessBytes;
  bool are_walls_unknown = false;     // As in WriteOrigin.
  bool allows_source_change = false;  // See kSourceChangeHeader.
};

// Applies line to its document, or fails and changes nothing. ids is sorted, includes line.ids,
// line.possible_duplicates and line.copy_ids, and is parallel to changes. An accepted line is added to
// copy_table.
//
// The new passages keep each stored metadata field that the line does not name, because any field may place
// the document behind a wall. It fails with kConflict if the stored passages have different values in such a
// field, and with kForbidden if one of them, or the new metadata, does not match the mandatory filter.
// It also fails if check_file_identity does, and with kConflict if it would undo a later write.
[[nodiscard]] Status apply_document_line(const DocumentLine& line, std::span<const std::string> ids,
                                         std::span<DocumentChange> changes, CopyTable& copy_table,
                                         DocumentRules& rules);

// The checks of apply_document_line, except for the limit of kMaxExpansionFactor. index is the result of
// find_target_index. Returns the metadata of the new passages, which is empty for a delete.
[[nodiscard]] Result<std::string> validate_document_line(const DocumentLine& line, size_t index,
                                                         std::span<const std::string> ids,
                                                         std::span<const DocumentChange> changes,
                                                         const CopyTable& copy_table,
                                                         const DocumentRules& rules);

// The index in ids of the document that a line changes, or why the line is refused.
using LineResult = Result<size_t>;

// Calls apply_document_line for the lines that results lacks, and appends to it. Returns after the first line
// that ends after deadline. The passages that a failed write of the same lines has left do not count as
// differing from the others.
void apply_document_lines(std::span<const DocumentLine> lines, std::span<const std::string> ids,
                          std::span<DocumentChange> changes, CopyTable& copy_table, DocumentRules& rules,
                          TimePoint deadline, std::vector<LineResult>& results);

// Returns the indexes of the stored passages beyond the end of change.line, in ascending order.
std::vector<uint64_t> list_deleted_indexes(const DocumentChange& change);

// For a line that a repetition of its request cannot apply without undoing a later write of the document id.
[[nodiscard]] Status make_overtaken_error(std::string_view id);

// Fails with kForbidden unless all of stored_metadata matches mandatory_filter.
[[nodiscard]] Status check_document_visible(const MetadataSet& stored_metadata,
                                            const Filter& mandatory_filter);

// Returns the selected fields of stored_metadata. Fails with kConflict unless each has one value throughout.
// A field that is absent has the value null.
[[nodiscard]] Result<boost::json::object> find_common_fields(
    const MetadataSet& stored_metadata, absl::FunctionRef<bool(std::string_view field)> is_selected);

// Returns the metadata that lines leave in the document id, or an empty string if they delete it.
[[nodiscard]] Result<std::string> build_final_metadata(std::span<const DocumentLine* const> lines,
                                                       std::string_view id, MetadataSet stored_metadata);

// For a passage that a put has edited since it was read. Returns whether change.line would have had the same
// result after that put.
bool keeps_unnamed_fields(const DocumentChange& change, std::string_view edited_metadata);

}  // namespace driftless
