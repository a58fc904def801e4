// Fits the projection on passages.
#pragma once

#include <span>
#include <string_view>

#include "embedding/model/model_parameters.h"

namespace driftless {

// Returns parameters' projection, rotated so that its outputs are the principal axes of the codes of texts,
// by descending variance. Each is scaled by its variance to the power of variance_exponent. The order of
// texts has no effect.
std::shared_ptr<const Projection> rotate_projection(const ModelParameters& parameters,
                                                    std::span<const std::string_view> texts,
                                                    double variance_exponent = 0);

std::shared_ptr<const Projection> create_identity_projection();

}  // namespace driftless
