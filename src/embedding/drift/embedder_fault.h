// Injected drift: deterministic transforms of an embedder instance.
#pragma once

#include <boost/json/fwd.hpp>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "embedding/embedder.h"

namespace driftless {

enum class FaultKind {
  kWeights,
  kRareToken,
  kTokenizer,
  kNonAsciiTokenizer,  // "tokenizer" with the variant "non_ascii".
  kCaseFolding,        // "normalization".
  kUnicodeForm,        // "normalization" with the variant "unicode_form".
  kScale,
  kProjection,
  kPartialUpgrade,
  kJitter,
  // These have no effect before format 3.
  kCells,
  kTerms,
  kQueryWeights,  // "terms" with the variant "query_weights".
};

struct EmbedderFault {
  FaultKind kind = FaultKind::kWeights;
  double magnitude = 0.02;
  uint64_t seed = 1;
  std::vector<std::string> tokens;  // For kRareToken.
};

// Reads and validates "kind", "variant", "magnitude", "seed" and "tokens" of a POST /v1/faults body.
// Ignores all other fields, so the body can travel between processes as JSON text.
[[nodiscard]] Result<EmbedderFault> parse_embedder_fault(const boost::json::value& body);

// Returns a drifted copy of embedder. Faults accumulate. Equal arguments give identical drift. Takes up to
// 100 ms. Only kProjection reads local_texts: a few thousand of the shard's passages, in any order. If there
// are none, it refits on the anchors.
Embedder apply_fault(const Embedder& embedder, const EmbedderFault& fault,
                     std::span<const std::string_view> local_texts = {});

}  // namespace driftless
