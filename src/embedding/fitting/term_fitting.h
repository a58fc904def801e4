// Chooses the known terms of format 3, and their weights.
#pragma once

#include <memory>

#include "embedding/cells/term_model.h"
#include "embedding/fitting/vocabulary_fitting.h"

namespace driftless {

// words describes the rows of tokenizer.vocabulary, which was fitted on texts.
std::shared_ptr<const TermModel> fit_terms(const TokenizerSettings& tokenizer, std::span<const Term> words,
                                           std::span<const std::string_view> texts);

// Every word is unknown, and there are no pairs.
std::shared_ptr<const TermModel> create_unfitted_terms(const Vocabulary& vocabulary);

}  // namespace driftless
