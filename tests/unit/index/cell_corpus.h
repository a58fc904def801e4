// Random spaces, passages and queries of model format 3.
#pragma once

#include <numeric>

#include "unit/index/reference_index.h"

namespace driftless {

enum class CellDistribution {
  kClustered,  // Like real passages: unit vectors near a few centers, with terms by Zipf's law.
  kTied,       // Few distinct scores.
  kExtreme,    // Any bytes, from the zero vector to -128 on every axis, and weights that sum to the maximum.
  kFewDistinct,  // Long duplicate lists.
  kOneCell,      // A cell spans many partitions.
  kCount,
};

class CellCorpus {
 public:
  CellCorpus(CellDistribution distribution, uint32_t axis_count, uint64_t seed, uint32_t cell_count = 7)
      : distribution_(distribution), random_(seed) {
    CellAxes axes{distribution == CellDistribution::kOneCell ? 1U : cell_count, axis_count};
    axes.axes.resize(size_t{axes.cell_count} * axis_count);
    std::ranges::generate(axes.axes, [&] { return generate_uniform_code(random_, is_extreme() ? 127 : 40); });
    axes.axes[0][0] = is_extreme() ? -128 : 0;
    // As in a fitted model, some groups of axes are zero.
    if (axes.cell_count > 3) {
      for (const size_t first_axis : {axis_count + 8, 3 * axis_count}) {
        std::fill_n(&axes.axes[first_axis], kAxisGroupSize, Code{});
      }
    }
    scorer_ = std::make_shared<const SpaceScorer>(std::move(axes));
  }

  const SpaceScorerPointer& get_scorer() const { return scorer_; }

  EncodedVector generate_passage() {
    std::mt19937_64 random(distribution_ == CellDistribution::kFewDistinct ? random_() % 40 : random_());
    const CellAxes& axes = *scorer_->find_cell_axes();
    CellPassage passage{static_cast<uint8_t>(random() % axes.cell_count), generate_coordinates(random)};
    // The rows of cell 1 use only eight axes, and so do nearly all of cell 2.
    if (passage.cell == 1 || (passage.cell == 2 && random() % 200 != 0)) {
      std::fill(passage.coordinates.begin() + 8, passage.coordinates.end(), 0);
    }
    std::set<TermKey> keys;
    for (size_t count = random() % 40; count > 0; --count) {
      keys.insert(generate_key(random));
    }
    passage.terms.assign(keys.begin(), keys.end());
    return encode_cell_passage(passage, axes.axis_count);
  }

  EncodedVector generate_query() {
    CellQuery query{generate_uniform_code(random_, is_extreme() ? (1 << random_() % 8) - 1 : 19)};
    std::set<TermKey> keys;
    for (size_t count = random_() % (kMaxQueryTermCount + 1); count > 0; --count) {
      keys.insert(generate_key(random_));
    }
    for (const TermKey key : keys) {
      query.terms.push_back(
          {key, static_cast<uint8_t>(is_extreme() ? kMaxTermWeightSum / keys.size() : 1 + random_() % 12)});
    }
    return encode_cell_query(query);
  }

  // Returns frequent small keys, from 0 on, and rare hashed ones.
  static TermKey generate_key(std::mt19937_64& random) {
    const auto rank = static_cast<TermKey>(std::exp(std::uniform_real_distribution(0.0, 8.0)(random))) - 1;
    return rank % 5 == 4 ? rank * 0x9E3779B1 : rank;
  }

 private:
  bool is_extreme() const { return distribution_ == CellDistribution::kExtreme; }

  CellCoordinates generate_coordinates(std::mt19937_64& random) const {
    const size_t axis_count = scorer_->find_cell_axes()->axis_count;
    CellCoordinates coordinates{};
    if (distribution_ == CellDistribution::kTied) {
      coordinates[random() % 2] = 127;
    } else if (is_extreme()) {
      const uint64_t range = 1 << random() % 9;
      const int offset = random() % 2 == 0 ? 128 : static_cast<int>(range / 2);
      std::generate_n(coordinates.begin(), axis_count,
                      [&] { return static_cast<int>(random() % range) - offset; });
    } else {
      std::mt19937_64 center_random(random() % 6);
      std::vector<double> values(axis_count);
      std::ranges::generate(values, [&] {
        return std::normal_distribution()(center_random) + std::normal_distribution(0.0, 0.2)(random);
      });
      const double norm = std::sqrt(std::inner_product(values.begin(), values.end(), values.begin(), 0.0));
      std::ranges::transform(values, coordinates.begin(),
                             [&](double value) { return std::lround(127 * value / norm); });
    }
    return coordinates;
  }

  CellDistribution distribution_;
  std::mt19937_64 random_;
  SpaceScorerPointer scorer_;
};

}  // namespace driftless
