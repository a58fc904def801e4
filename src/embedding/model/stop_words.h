// The stop words of an unfitted model. Its vectors depend on this list, so the list never changes.
#pragma once

#include <array>
#include <string_view>

namespace driftless {

// The vocabulary of an unfitted model.
inline constexpr std::array<std::string_view, 36> kEnglishStopWords = {
    "a",   "all",   "an",   "and",  "any", "are",  "as",  "at",    "be",    "by",   "for",  "from",
    "has", "have",  "if",   "in",   "is",  "it",   "its", "may",   "of",    "on",   "or",   "other",
    "s",   "shall", "such", "that", "the", "this", "to",  "under", "which", "will", "with", "would"};

}  // namespace driftless
