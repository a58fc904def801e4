// Chooses the words, stems and word pairs that get rows of their own.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "embedding/model/model_contents.h"

namespace driftless {

enum class TermKind : uint8_t {
  kStopWord,
  kToken,
  kStem,  // Not a token of the fitted passages. Only words outside the vocabulary read its row.
  kWordPair,
};

struct Term {
  uint64_t key = 0;
  TermKind kind = TermKind::kToken;
  uint32_t passage_count = 0;
  uint64_t stem_key = 0;  // Equal to key for a word pair.
  std::string spelling;   // A text that reads the term's row.
  std::string parts;      // For a word that is often written as a compound: its parts, between spaces.
};

struct FittedVocabulary {
  std::shared_ptr<const Vocabulary> vocabulary;
  std::vector<Term> terms;  // By row.
  TermStatistics statistics;
};

// Ignores settings.vocabulary.
FittedVocabulary fit_vocabulary(TokenizerSettings settings, std::span<const std::string_view> texts);

// Of a term that is in passage_count of total_passage_count passages.
float compute_inverse_frequency(size_t passage_count, size_t total_passage_count);

}  // namespace driftless
