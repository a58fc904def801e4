// Fits the weight table and the projection on passages.
#pragma once

#include <span>
#include <string_view>

#include "embedding/fitting/fit_progress.h"
#include "embedding/fitting/vocabulary_fitting.h"

namespace driftless {

// Sets parameters.table and parameters.projection. terms are those of parameters' vocabulary. The rows start
// from a truncated SVD, and are then trained contrastively. See rotate_projection for variance_exponent.
void fit_weights(std::span<const std::string_view> texts, std::span<const Term> terms, uint64_t seed,
                 double variance_exponent, const FitProgress& report_progress, ModelParameters& parameters);

}  // namespace driftless
