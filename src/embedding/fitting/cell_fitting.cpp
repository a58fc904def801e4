#include "embedding/fitting/cell_fitting.h"

#include <Eigen/Eigenvalues>
#include <algorithm>
#include <numeric>

#include "common/concurrency/parallel.h"
#include "embedding/pipeline.h"
#include "embedding/split_mix.h"

namespace driftless {
namespace {

// journal/cell-space.md compares other values of these constants.
constexpr size_t kMinCodesPerCell = 16;
constexpr size_t kIterationCount = 12;
// A cell's axes also follow its nearest cells, with the weight of this many codes, and all cells, with less.
// That keeps the axes of a small cell useful for passages that were not fitted.
constexpr size_t kNeighborCellCount = 8;
constexpr double kNeighborCodeCount = 64;
constexpr double kGlobalCodeCount = 1;
// A cell belongs to a script without spaces if such characters are this share of its texts' tokens on
// average.
constexpr double kMinUnspacedShare = 0.1;
constexpr size_t kCodesPerTask = 4096;

using CodeVector = Eigen::Vector<int8_t, kDimensionCount>;
// The indexes of each cell's codes.
using CellMembers = std::vector<std::vector<uint32_t>>;

Eigen::VectorXd convert_code(const Code& code) {
  return CodeVector::Map(code.data()).cast<double>();
}

Code quantize_direction(const Eigen::VectorXd& vector) {
  Code code;
  CodeVector::Map(code.data()) =
      (vector.normalized() * 128).array().round().min(127).max(-127).cast<int8_t>();
  return code;
}

struct EmbeddedTexts {
  std::vector<Code> codes;
  std::vector<double> unspaced_shares;  // Of each text's tokens.
};

EmbeddedTexts embed_texts(const ModelParameters& parameters, std::span<const std::string_view> texts) {
  EmbeddedTexts embedded = {std::vector<Code>(texts.size()), std::vector<double>(texts.size())};
  run_in_parallel(texts.size(), kCodesPerTask, [&](size_t first, size_t count) {
    double* share = &embedded.unspaced_shares[first];
    Pipeline(parameters, get_fastest_embedding_kernel())
        .embed_exact(texts.subspan(first, count), std::span(embedded.codes).subspan(first, count), nullptr,
                     [&](const TextFeatures& text) {
                       const TokenColumns& tokens = text.analysis.tokens;
                       *share++ = static_cast<double>(tokens.unspaced_count) /
                                  static_cast<double>(std::max<size_t>(tokens.size(), 1));
                     });
  });
  return embedded;
}

bool is_unspaced_cell(const EmbeddedTexts& embedded, std::span<const uint32_t> members) {
  double sum = 0;
  for (const uint32_t index : members) {
    sum += embedded.unspaced_shares[index];
  }
  return sum > kMinUnspacedShare * static_cast<double>(members.size());
}

CellMembers assign_codes(std::span<const Code> codes, const std::vector<Code>& centers) {
  const CellModel model(centers, {.cell_count = static_cast<uint32_t>(centers.size())});
  std::vector<CellPosition> positions(codes.size());
  run_in_parallel(codes.size(), kCodesPerTask, [&](size_t first, size_t count) {
    model.locate_codes(codes.subspan(first, count), std::span(positions).subspan(first, count),
                       get_fastest_embedding_kernel());
  });
  CellMembers members(centers.size());
  for (uint32_t index = 0; index < codes.size(); ++index) {
    members[positions[index].cell].push_back(index);
  }
  return members;
}

// Returns the codes as columns. Their sums and products are integers, which float64 computes in any order.
Eigen::MatrixXd gather_codes(std::span<const Code> codes, std::span<const uint32_t> indexes) {
  Eigen::MatrixXd matrix(kDimensionCount, indexes.size());
  for (Eigen::Index column = 0; column < matrix.cols(); ++column) {
    matrix.col(column) = CodeVector::Map(codes[indexes[column]].data()).cast<double>();
  }
  return matrix;
}

std::vector<Code> fit_centers(std::span<const Code> codes, uint64_t seed) {
  std::vector<Code> centers(std::clamp<size_t>(codes.size() / kMinCodesPerCell, 1, kMaxCellCount));
  CellMembers members(centers.size());
  SplitMix generator(seed);
  for (size_t iteration = 0; iteration < kIterationCount; ++iteration) {
    for (std::vector<uint32_t>& indexes : members) {
      if (indexes.empty()) {
        indexes.push_back(generator.draw_index(codes.size()));
      }
    }
    run_in_parallel(centers.size(), 1, [&](size_t cell, size_t /*count*/) {
      centers[cell] = quantize_direction(gather_codes(codes, members[cell]).rowwise().sum());
    });
    members = assign_codes(codes, centers);
  }
  return centers;
}

// Includes the cell itself.
std::vector<size_t> list_nearest_cells(const std::vector<Code>& centers, size_t cell) {
  std::vector<double> products(centers.size());
  std::ranges::transform(centers, products.begin(), [&](const Code& center) {
    return convert_code(center).dot(convert_code(centers[cell]));
  });
  std::vector<size_t> cells(centers.size());
  std::iota(cells.begin(), cells.end(), 0);
  std::ranges::stable_sort(cells, std::greater(), [&](size_t other) { return products[other]; });
  cells.resize(std::min(cells.size(), 1 + kNeighborCellCount));
  return cells;
}

}  // namespace

std::shared_ptr<const CellModel> fit_cells(const ModelParameters& parameters,
                                           std::span<const std::string_view> texts, uint32_t axis_count,
                                           uint64_t seed) {
  DRIFTLESS_CHECK(!texts.empty());
  const EmbeddedTexts embedded = embed_texts(parameters, texts);
  const std::span<const Code> codes = embedded.codes;
  std::vector<Code> centers = fit_centers(codes, seed);
  const CellMembers members = assign_codes(codes, centers);
  std::vector<Eigen::MatrixXd> moments(centers.size());
  run_in_parallel(centers.size(), 1, [&](size_t cell, size_t /*count*/) {
    const Eigen::MatrixXd matrix = gather_codes(codes, members[cell]);
    moments[cell] = matrix * matrix.transpose();
  });
  const Eigen::MatrixXd zero = Eigen::MatrixXd::Zero(kDimensionCount, kDimensionCount);
  const Eigen::MatrixXd global_prior = std::accumulate(moments.begin(), moments.end(), zero) *
                                       (kGlobalCodeCount / static_cast<double>(codes.size()));

  const uint32_t stored_axis_count = std::max(axis_count, kMinStoredAxisCount);
  CellAxes axes = {static_cast<uint32_t>(centers.size()), stored_axis_count,
                   std::vector<Code>(centers.size() * stored_axis_count)};
  run_in_parallel(centers.size(), 1, [&](size_t cell, size_t /*count*/) {
    Eigen::MatrixXd neighbor_moments = zero;
    size_t neighbor_code_count = 1;
    for (const size_t neighbor : list_nearest_cells(centers, cell)) {
      if (neighbor != cell) {
        neighbor_moments += moments[neighbor];
        neighbor_code_count += members[neighbor].size();
      }
    }
    const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXd> solver(
        moments[cell] + global_prior +
        neighbor_moments * (kNeighborCodeCount / static_cast<double>(neighbor_code_count)));
    const uint32_t used_axis_count =
        is_unspaced_cell(embedded, members[cell]) ? stored_axis_count : axis_count;
    for (uint32_t axis = 0; axis < used_axis_count; ++axis) {
      axes.axes[cell * stored_axis_count + axis] =
          quantize_direction(solver.eigenvectors().col(kDimensionCount - 1 - axis));
    }
  });
  return std::make_shared<CellModel>(std::move(centers), std::move(axes));
}

}  // namespace driftless
