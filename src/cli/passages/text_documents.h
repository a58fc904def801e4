// The .txt and .md files of `load --documents` and `model fit --documents`.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "common/passages/line_reader.h"

namespace driftless {

bool is_text_document(const std::string& path);

// Replaces each directory by the text documents below it, in sorted order, and reports the other files there.
[[nodiscard]] Result<std::vector<std::string>> expand_directories(const std::vector<std::string>& paths);

// Visits the passages into which `load --documents` would split the inputs. They have only texts. An invalid
// input is an error that names it.
[[nodiscard]] Status visit_document_passages(std::span<const std::filesystem::path> paths,
                                             Callback<Status(Passage)> visitor);

// Returns the `id` list of a file's line: the spellings of path under which it may be stored, and last the ID
// that it gets if it is new. That ID is one of the spellings for any other path to the file, so no load from
// this directory adds a copy that lacks the stored metadata.
std::vector<std::string> list_document_ids(const std::string& path);

// Returns a line of POST /v1/documents. metadata has the form of Passage::metadata.
std::string format_document_line(std::span<const std::string> ids, std::string_view text,
                                 std::string_view metadata);

}  // namespace driftless
