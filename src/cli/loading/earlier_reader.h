// Release 0.3.0 recorded no hash of a document's text, so only the text itself shows whether it was amended.
#pragma once

#include <span>
#include <string>

#include "cli/loading/load_state.h"
#include "ingest/document_file.h"

namespace driftless {

// Whether stored_texts, those of document, differ from converted only in white space and in exactly the
// characters that the reader has reported as added or omitted.
bool is_text_of_earlier_reader(const ListedDocument& document, std::span<const std::string> stored_texts,
                               const FileDocument& converted);

}  // namespace driftless
