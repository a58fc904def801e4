// Splits a contract into passages at its clause and paragraph boundaries.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace driftless {

inline constexpr size_t kMaxSplitPassageBytes = 2000;

enum class SplitRules {
  // Finds the passages as which release 183e2a3 stored a file, so its results must never change.
  kRelease183e2a3,
  kCurrent,
};

// document is UTF-8: plain text as pdftotext writes it, or Markdown. The passages hold all its text in order,
// except for the white space between them. CRLF, CR and form feeds become LF. A soft hyphen before a margin
// gets a visible one.
std::vector<std::string> split_document(std::string_view document, SplitRules rules = SplitRules::kCurrent);

// Like split_document, and appends to each passage the page margins within it, as in stored_text.h.
std::vector<std::string> split_document_for_storage(std::string_view document);

}  // namespace driftless
