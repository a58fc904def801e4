// Trains vectors so that each query is closer to its own passage than to the others of its batch.
#pragma once

#include <span>

#include "embedding/fitting/fit_progress.h"
#include "embedding/fitting/row_composition.h"
#include "embedding/fitting/training_examples.h"

namespace driftless {

struct TrainingInput {
  const TrainingCorpus& corpus;
  const RowComposition& composition;
  const FrequencyWeights& frequency_weights;
  std::span<const float> component_weights;  // Each scales the learning rate of its component.
  uint64_t seed;
};

// Minimizes the in-batch softmax loss with Adagrad. vectors holds one element per component, with a mean
// norm near 1. Uses all cores. The result depends neither on their number nor on their instruction set.
// A corpus of fewer than 128 eligible passages leaves vectors unchanged.
void train_components(const TrainingInput& input, const FitProgress& report_progress,
                      std::span<AlignedRow<float>> vectors);

}  // namespace driftless
