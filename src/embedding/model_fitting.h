// Fits the weight table and the projection on passages.
#pragma once

#include <span>
#include <string_view>

#include "embedding/model_parameters.h"

namespace driftless {

// Latent semantic analysis, with a seeded part in every row that keeps rare and unseen features distinct.
ModelParameters fit_parameters(std::span<const std::string_view> texts, uint64_t seed);

// Returns parameters' projection, rotated so that its outputs are the principal axes of the codes of texts,
// by descending variance. The order of texts has no effect.
std::shared_ptr<const Projection> fit_projection(const ModelParameters& parameters,
                                                 std::span<const std::string_view> texts);

std::shared_ptr<const Projection> create_identity_projection();

}  // namespace driftless
