// Creates model bundles: unfitted from a seed, or fitted on passages.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string_view>

#include "embedding/fitting/fit_progress.h"
#include "embedding/model/model_bundle.h"

namespace driftless {

// An unfitted model: every row is pseudorandom. Each seed gives another space.
ModelBundlePointer create_seeded_model(uint64_t seed);

// The unfitted model of seed 0, created on the first call. Thread-safe.
ModelBundlePointer get_default_model();

// Loads the bundle at path, or returns the default model if path is empty.
[[nodiscard]] Result<ModelBundlePointer> load_model_or_default(const std::filesystem::path& path);

// Fits a vocabulary and trains its rows, on all cores. texts must not be empty.
// The result does not depend on the number of cores.
ModelBundlePointer fit_model(std::span<const std::string_view> texts, uint64_t seed,
                             const FitProgress& report_progress = ignore_progress);

// Fits on a uniform sample of the passages in JSON Lines files, so memory does not grow with their size.
[[nodiscard]] Result<ModelBundlePointer> fit_model_on_files(std::span<const std::filesystem::path> paths,
                                                            uint64_t seed,
                                                            const FitProgress& report_progress);

}  // namespace driftless
