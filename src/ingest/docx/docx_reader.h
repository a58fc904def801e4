// Reads a Word file as Word shows it with all tracked changes accepted.
#pragma once

#include <string_view>

#include "common/result.h"
#include "ingest/file_text.h"

namespace driftless {

struct WordParts;

// Footnotes, endnotes, comments, text boxes and embedded objects become notes. Hidden text and field codes
// are left out. The pages are those that Word recorded when it last saved the file, and are unknown if it
// recorded none.
[[nodiscard]] Result<FileText> read_docx(std::string_view file_bytes);

// The same for a file that is already unpacked.
[[nodiscard]] Result<FileText> read_word_document(const WordParts& parts);

}  // namespace driftless
