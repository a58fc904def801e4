// Translates phrases into terms of model format 3, whose postings narrow the passages that may have them.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "embedding/model/model_bundle.h"
#include "embedding/phrases/text_conditions.h"
#include "scoring/cell_vector.h"

namespace driftless {

// Returns the model's passage vector of each text.
using PassageEncoder =
    absl::FunctionRef<Result<std::vector<EncodedVector>>(std::span<const std::string_view> texts)>;

// phrases are results of normalize_words(). Returns clauses that each passage with all of the phrases
// satisfies, those of the rarest word first. Returns none for a model without terms. Fails with kDrifted if
// the tokenizer is damaged in memory.
[[nodiscard]] Result<TermClauses> select_required_terms(const ModelBundle& model,
                                                        std::span<const std::string> phrases,
                                                        PassageEncoder embed_passages);

}  // namespace driftless
