// Chooses the known terms of format 3, and their weights.
#pragma once

#include <memory>

#include "embedding/cells/term_model.h"
#include "embedding/fitting/vocabulary_fitting.h"

namespace driftless {

std::shared_ptr<const TermModel> fit_terms(const FittedVocabulary& fitted, size_t passage_count);

// Every term is unknown, and the stop words have none.
std::shared_ptr<const TermModel> create_unfitted_terms(const Vocabulary& vocabulary);

}  // namespace driftless
