// Translates the phrases of `contains` into terms of model format 3, whose postings narrow the candidates.
#pragma once

#include <vector>

#include "embedding/model/model_bundle.h"
#include "embedding/phrases/text_conditions.h"
#include "scoring/cell_vector.h"

namespace driftless {

// Returns the words of the required phrases that the model's tokenizer reads alike in every context, so that
// each match has all terms of each word's own passage vector. Returns none for a model without terms. The
// views point into conditions.
std::vector<std::string_view> list_required_words(const ModelBundle& model, const TextConditions& conditions);

// word_vectors are the passage vectors of those words. Returns a few of their terms, the rarest first.
[[nodiscard]] Result<std::vector<TermKey>> select_required_terms(const ModelBundle& model,
                                                                 std::span<const EncodedVector> word_vectors);

}  // namespace driftless
