// Splits a contract into passages at its clause and paragraph boundaries.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace driftless {

inline constexpr size_t kMaxSplitPassageBytes = 2000;

// document is UTF-8: plain text as pdftotext writes it, or Markdown. The passages hold all its text in order,
// except for the white space between them. CRLF, CR and form feeds become LF.
std::vector<std::string> split_document(std::string_view document);

}  // namespace driftless
