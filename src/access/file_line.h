// Keeps two different files from overwriting each other's document, and makes each declare its fields. Has no
// I/O.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>

#include "common/result.h"

namespace driftless {

class Schema;

// A stored document, or the lack of one. Metadata has the form of Passage::metadata.
struct StoredDocument {
  std::string_view id;
  std::optional<std::string_view> metadata;
};

// Whether a line of POST /v1/documents stores a file.
bool is_file_line(bool has_id_list, std::string_view line_metadata);

// documents has one element for each ID of a line. Returns the index of the one that the line changes: the
// one with the line's source, or else the first that exists, or else the last.
size_t find_target_index(std::string_view line_metadata, std::span<const StoredDocument> documents);

// Returns the refusal of a file that does not name fields. reason continues "each field that".
std::string describe_missing_fields(std::string_view reason, const std::set<std::string>& fields);

// Fails with kInvalidArgument unless a file's line names each required field. The value that an amendment
// would keep does not count, because its path may now hold another contract. Also fails if the line names a
// declared field in another spelling, which filters on that field would miss.
[[nodiscard]] Status check_declared_fields(std::string_view line_metadata, const Schema& schema);

// Whether the result of check_same_file depends on has_same_text.
bool needs_text_comparison(const StoredDocument& target);

// Fails with kConflict if a file's line, which has id_count IDs, may replace the document of another file.
// has_same_text says whether the line has the texts of the stored passages.
[[nodiscard]] Status check_same_file(std::string_view line_metadata, size_t id_count,
                                     const StoredDocument& target, bool has_same_text);

}  // namespace driftless
