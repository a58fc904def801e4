// The .txt and .md files of `load --documents` and `model fit --documents`.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "cli/passages/document_ids.h"
#include "common/passages/line_reader.h"

namespace driftless {

bool is_text_document(const std::string& path);

// Replaces each directory by the text documents below it, in sorted order, and reports the other files there.
[[nodiscard]] Result<std::vector<std::string>> expand_directories(const std::vector<std::string>& paths);

// Returns a line of POST /v1/documents. metadata has the form of Passage::metadata.
std::string format_document_line(const DocumentIds& ids, std::string_view text, std::string_view metadata);

}  // namespace driftless
