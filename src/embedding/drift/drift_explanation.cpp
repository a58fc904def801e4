#include "embedding/drift/drift_explanation.h"

#include <algorithm>

#include "common/json.h"
#include "embedding/drift/alignment.h"
#include "embedding/model/model_parameters.h"
#include "embedding/vector_encoder.h"

namespace driftless {
namespace {

// Every eighth anchor gives ten equations for each unknown of the rotation.
constexpr size_t kFitAnchorStride = 8;
constexpr size_t kExampleCount = 3;
// A map explains a drift if it leaves less than this share of the error. An int8 projection that has been
// rotated is rounded again, so a rotation never fits exactly.
constexpr double kMaxScaleErrorShare = 1e-6;
constexpr double kMaxRotationErrorShare = 0.25;
// Unrelated unit vectors are at a distance of about 1 from the best estimate.
constexpr double kMinUnrelatedError = 0.7;

struct AnchorDifference {
  size_t anchor;
  uint32_t code_distance;  // Zero if only the unrounded vectors, the cells or the terms differ.
};

struct AnchorComparison {
  std::vector<AnchorDifference> differences;
  // Of format 3. These count only the anchors whose 128-dimensional vectors agree.
  size_t moved_anchor_count = 0;  // To another cell, or within their cell.
  size_t term_difference_count = 0;
  size_t query_difference_count = 0;
  bool has_different_features = false;
  // Also once the reference's normalization has been applied to the text.
  bool has_different_normalized_features = false;
  Eigen::MatrixXd reference_sample{kAnchorCount / kFitAnchorStride, kDimensionCount};
  Eigen::MatrixXd drifted_sample{kAnchorCount / kFitAnchorStride, kDimensionCount};
};

struct Cause {
  std::string_view name;
  std::string summary;
};

std::vector<Feature> list_sorted_features(const Embedder& embedder, std::string_view text) {
  const std::span<const Feature> unsorted = extract_features(embedder.get_parameters().tokenizer, text);
  std::vector<Feature> features(unsorted.begin(), unsorted.end());
  std::ranges::sort(features);
  return features;
}

void compare_features(const Embedder& reference, const Embedder& drifted, std::string_view text,
                      AnchorComparison& comparison) {
  if (comparison.has_different_normalized_features ||
      list_sorted_features(reference, text) == list_sorted_features(drifted, text)) {
    return;
  }
  const std::string normalized = reference.get_parameters().tokenizer.characters->normalize_text(text);
  comparison.has_different_features = true;
  comparison.has_different_normalized_features =
      list_sorted_features(reference, normalized) != list_sorted_features(drifted, normalized);
}

EncodedVector encode_text(const Embedder& embedder, std::string_view text, TextRole role) {
  return encode_texts(embedder.get_parameters(), {&text, 1}, {.role = role, .kernel = embedder.get_kernel()})
      .value_or(std::vector<EncodedVector>(1))
      .front();
}

// Compares the stages after the code. Returns true if they differ.
bool compare_cells_and_terms(const Embedder& reference, const Embedder& drifted, std::string_view text,
                             AnchorComparison& comparison) {
  const CellAxes* axes = reference.get_bundle()->get_scorer()->find_cell_axes();
  if (axes == nullptr) {
    return false;
  }
  const EncodedVector expected = encode_text(reference, text, TextRole::kPassage);
  const EncodedVector actual = encode_text(drifted, text, TextRole::kPassage);
  const size_t position_bytes = 1 + axes->axis_count;
  if (actual.compare(0, position_bytes, expected, 0, position_bytes) != 0) {
    ++comparison.moved_anchor_count;
  } else if (actual != expected) {
    ++comparison.term_difference_count;
  } else if (encode_text(drifted, text, TextRole::kQuery) != encode_text(reference, text, TextRole::kQuery)) {
    ++comparison.query_difference_count;
  } else {
    return false;
  }
  return true;
}

AnchorComparison compare_anchors(const Embedder& reference, const Embedder& drifted) {
  using RowView = Eigen::Map<const Eigen::RowVector<double, kDimensionCount>>;
  const ModelBundle& bundle = *reference.get_bundle();
  AnchorComparison comparison;
  for (size_t anchor = 0; anchor < kAnchorCount; ++anchor) {
    const std::string_view text = bundle.get_anchor_texts()[anchor];
    const EmbeddingVector expected = reference.compute_vector(text);
    const EmbeddingVector actual = drifted.compute_vector(text);
    if (actual != expected) {
      const Code code = drifted.embed_text(text, Precision::kExact);
      comparison.differences.push_back({anchor, compute_distance(code, bundle.get_anchor_codes()[anchor])});
      compare_features(reference, drifted, text, comparison);
    } else if (compare_cells_and_terms(reference, drifted, text, comparison)) {
      comparison.differences.push_back({anchor, 0});
    }
    if (anchor % kFitAnchorStride == 0) {
      comparison.reference_sample.row(anchor / kFitAnchorStride) = RowView(expected.data());
      comparison.drifted_sample.row(anchor / kFitAnchorStride) = RowView(actual.data());
    }
  }
  return comparison;
}

Cause classify_drift(const AnchorComparison& comparison, const Alignment& alignment) {
  if (comparison.has_different_normalized_features) {
    return {"tokenizer", "Text is split differently: it reads other rows, even if it is already normalized."};
  }
  if (comparison.has_different_features) {
    return {"normalization",
            "Case folding or the Unicode form differs: text that is already normalized agrees."};
  }
  if (comparison.moved_anchor_count > 0) {
    return {"cells",
            fmt::format("The centers or axes of the cells differ: {} anchors with equal codes have moved.",
                        comparison.moved_anchor_count)};
  }
  if (comparison.term_difference_count > 0) {
    return {"terms", fmt::format("The term table differs: {} anchors with equal codes have other terms.",
                                 comparison.term_difference_count)};
  }
  if (comparison.query_difference_count > 0) {
    return {"terms", fmt::format("The term weights differ for {} anchors as queries. Stored vectors agree.",
                                 comparison.query_difference_count)};
  }
  if (comparison.differences.size() < kAnchorCount / 2) {
    return {"weights", fmt::format("Single rows of the weight table differ, in {} of the {} anchors.",
                                   comparison.differences.size(), kAnchorCount)};
  }
  if (alignment.scaled_error < kMaxScaleErrorShare * alignment.unaligned_error) {
    return {"scale", fmt::format("Every vector is the reference's times {:.8g}.", alignment.scale)};
  }
  if (alignment.rotated_error < kMaxRotationErrorShare * alignment.scaled_error) {
    return {"rotation", fmt::format("The projection differs: a rotation removes {:.1f}% of the error.",
                                    100 * (1 - alignment.rotated_error / alignment.unaligned_error))};
  }
  if (alignment.rotated_error > kMinUnrelatedError) {
    return {"model", "The vectors are unrelated to the reference's, as those of another model version are."};
  }
  return {"weights",
          fmt::format("The weight table is noisy: vectors are off by {:.2g}% of their length, and no "
                      "scale or rotation removes that.",
                      100 * alignment.scaled_error)};
}

// Prefers the sentinel, which is readable, and then the anchors whose codes moved farthest.
boost::json::array format_examples(std::vector<AnchorDifference> differences) {
  std::ranges::stable_sort(differences, std::greater(), [](const AnchorDifference& difference) {
    return difference.anchor == 0 && difference.code_distance > 0 ? UINT32_MAX : difference.code_distance;
  });
  differences.resize(std::min(differences.size(), kExampleCount));
  boost::json::array examples;
  for (const auto& [anchor, code_distance] : differences) {
    examples.push_back(boost::json::object{{"anchor", anchor}, {"distance", code_distance}});
  }
  return examples;
}

}  // namespace

std::string explain_drift(const Embedder& drifted) {
  const Embedder reference(drifted.get_bundle(), drifted.get_kernel());
  const AnchorComparison comparison = compare_anchors(reference, drifted);
  if (comparison.differences.empty()) {
    return {};
  }
  const Alignment alignment = fit_alignment(comparison.reference_sample, comparison.drifted_sample);
  const Cause cause = classify_drift(comparison, alignment);
  return boost::json::serialize(boost::json::object{{"cause", cause.name},
                                                    {"summary", cause.summary},
                                                    {"anchor_count", kAnchorCount},
                                                    {"differing_anchor_count", comparison.differences.size()},
                                                    {"scale", alignment.scale},
                                                    {"unaligned_error", alignment.unaligned_error},
                                                    {"scaled_error", alignment.scaled_error},
                                                    {"rotated_error", alignment.rotated_error},
                                                    {"examples", format_examples(comparison.differences)}});
}

}  // namespace driftless
