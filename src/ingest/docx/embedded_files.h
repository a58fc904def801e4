// Reads the files within a Word file: imported ones (altChunk), and those of OLE objects.
#pragma once

#include <optional>
#include <string>

#include "common/result.h"
#include "ingest/docx/word_package.h"
#include "ingest/file_text.h"

namespace driftless {

struct EmbeddedFile {
  std::string name;                      // Printable, for messages.
  std::optional<Result<FileText>> text;  // Nothing unless it is Word, PDF, HTML, an e-mail or plain text.
};

// file is one of parts.related_files. Counts toward parts.usage.
EmbeddedFile read_embedded_file(const WordParts& parts, const RelatedFile& file);

}  // namespace driftless
