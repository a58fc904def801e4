// Splits a contract into passages at its clause and paragraph boundaries.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "ingest/structured_text.h"

namespace driftless {

// Of a passage's text, without its layout.
inline constexpr size_t kMaxSplitPassageBytes = 2000;

// Returns stored texts (stored_text.h), each with its page and clause if those are known. They hold all of
// document.text in order, except for the white space between them, and form feeds become LF unless a page
// label needs them. No cut changes a token that fits into a passage. A note follows the first passage that
// ends a sentence after its reference, and the margins come last. Phrase barriers enclose both.
std::vector<std::string> split_structured_text(const StructuredText& document);

// The same for UTF-8 plain text or Markdown, as read_plain_text() reads it.
std::vector<std::string> split_document_for_storage(std::string_view document);

}  // namespace driftless
