// Translates phrases into terms of model format 3, whose postings narrow the passages that may have them.
#pragma once

#include <vector>

#include "embedding/model/model_bundle.h"
#include "embedding/phrases/text_conditions.h"
#include "scoring/cell_vector.h"

namespace driftless {

// phrases are results of normalize_words(). Returns their words that the model's tokenizer reads alike in
// every context, so that a passage with the phrases has all terms of each word's own passage vector. Returns
// none for a model without terms.
std::vector<std::string_view> list_required_words(const ModelBundle& model,
                                                  std::span<const std::string> phrases);

// word_vectors are the passage vectors of those words. Returns a few of their terms, the rarest first.
[[nodiscard]] Result<std::vector<TermKey>> select_required_terms(const ModelBundle& model,
                                                                 std::span<const EncodedVector> word_vectors);

}  // namespace driftless
