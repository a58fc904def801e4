// Creates model bundles: unfitted from a seed, or fitted on passages.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <filesystem>
#include <span>
#include <string_view>

#include "embedding/fitting/fit_progress.h"
#include "embedding/model/bundle_limits.h"
#include "embedding/model/model_bundle.h"
#include "schema/passage.h"

namespace driftless {

// Each further four make a search about 1.5 times as slow, and rank slightly better: journal/cell-space.md.
inline constexpr uint32_t kDefaultAxisCount = 8;

struct FitOptions {
  uint64_t seed = 0;
  uint32_t axis_count = kDefaultAxisCount;  // See fit_cells.
  // If not empty, the cells are fitted on these texts instead.
  std::span<const std::string_view> cell_texts;
};

// An unfitted model: every row is pseudorandom. Each seed gives another space. Only tests ask for format 2.
ModelBundlePointer create_seeded_model(uint64_t seed, uint32_t format_version = kLatestModelFormat);

// The unfitted model of seed 0, created on the first call. Thread-safe.
ModelBundlePointer get_default_model();

// Loads the bundle at path, or returns the default model if path is empty.
[[nodiscard]] Result<ModelBundlePointer> load_model_or_default(const std::filesystem::path& path);

// Fits a vocabulary and trains its rows, on all cores. texts must not be empty.
// The result does not depend on the number of cores.
ModelBundlePointer fit_model(std::span<const std::string_view> texts, const FitOptions& options,
                             const FitProgress& report_progress = ignore_progress);

// Visits passages in their order, as visit_passages does.
using PassageSource = absl::FunctionRef<Status(Callback<Status(Passage)> visitor)>;

// Returns a uniform sample of the passages, in their order, so that the memory of a fit does not grow with
// their number. Fails if there is none.
[[nodiscard]] Result<std::vector<std::string>> sample_passage_texts(PassageSource visit_source, uint64_t seed,
                                                                    const FitProgress& report_progress);

}  // namespace driftless
