#include "embedding/model/cell_anchors.h"

#include <Eigen/Core>
#include <algorithm>
#include <numeric>

#include "common/concurrency/parallel.h"
#include "embedding/cells/cell_model.h"
#include "embedding/pipeline.h"

namespace driftless {
namespace {

constexpr size_t kCandidateRowCount = 2048;
constexpr size_t kMaxRowsPerAnchor = 256;
constexpr size_t kTextsPerTask = 1024;

// Products of these are integers below 2^53, so they do not depend on the order of the additions.
using Vectors = Eigen::Matrix<double, kDimensionCount, Eigen::Dynamic>;
using Vector = Eigen::Vector<double, kDimensionCount>;

Vector convert_code(const Code& code) {
  return Eigen::Vector<int8_t, kDimensionCount>::Map(code.data()).cast<double>();
}

Code embed_text(const ModelParameters& parameters, std::string_view text) {
  Code code;
  Pipeline(parameters, get_fastest_embedding_kernel()).embed_exact({&text, 1}, {&code, 1});
  return code;
}

std::vector<Code> embed_texts(const ModelParameters& parameters, std::span<const std::string> texts) {
  std::vector<Code> codes(texts.size());
  run_in_parallel(texts.size(), kTextsPerTask, [&](size_t first, size_t count) {
    const std::vector<std::string_view> views(&texts[first], &texts[first] + count);
    Pipeline(parameters, get_fastest_embedding_kernel())
        .embed_exact(views, std::span(codes).subspan(first, count));
  });
  return codes;
}

size_t find_cell(const CellModel& cells, const Code& code) {
  CellPosition position;
  cells.locate_codes({&code, 1}, {&position, 1}, get_fastest_embedding_kernel());
  return position.cell;
}

// Returns the rows that are nearest to center, in no particular but a fixed order.
std::vector<uint32_t> list_candidate_rows(std::span<const Code> row_codes, const Code& center) {
  std::vector<std::pair<uint32_t, uint32_t>> distances(row_codes.size());
  for (uint32_t row = 0; row < row_codes.size(); ++row) {
    distances[row] = {compute_distance(row_codes[row], center), row};
  }
  std::vector<uint32_t> rows(std::min(kCandidateRowCount, distances.size()));
  std::ranges::partial_sort(distances, distances.begin() + std::ssize(rows));
  std::ranges::transform(std::span(distances).first(rows.size()), rows.begin(),
                         &std::pair<uint32_t, uint32_t>::second);
  return rows;
}

// Matching pursuit (Mallat and Zhang, 1993): each step adds the row that best points from the text's code to
// the center. Returns an empty text if the cell is not reached.
std::string build_cell_anchor(const ModelParameters& parameters, std::span<const std::string> row_texts,
                              std::span<const Code> row_codes, size_t cell) {
  const Code& center = parameters.cells->get_centers()[cell];
  const std::vector<uint32_t> rows = list_candidate_rows(row_codes, center);
  Vectors directions(kDimensionCount, rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    directions.col(static_cast<Eigen::Index>(index)) = convert_code(row_codes[rows[index]]);
  }
  std::string text;
  Vector residual = convert_code(center);
  for (size_t row_count = 0; row_count < kMaxRowsPerAnchor; ++row_count) {
    const Eigen::VectorXd products = directions.transpose() * residual;
    const auto best = std::ranges::max_element(products) - products.begin();
    directions.col(best).setZero();
    text.append(row_texts[rows[best]]).append("; ");
    const Code code = embed_text(parameters, text);
    if (find_cell(*parameters.cells, code) == cell) {
      return text;
    }
    residual = convert_code(center) - convert_code(code);
  }
  return {};
}

}  // namespace

std::vector<std::string> build_cell_anchors(const ModelParameters& parameters,
                                            std::span<const std::string> row_texts,
                                            std::span<const std::string> anchors) {
  std::vector<size_t> missing_cells(parameters.cells->get_centers().size());
  std::iota(missing_cells.begin(), missing_cells.end(), 0);
  for (size_t first = 0; first < anchors.size() && !missing_cells.empty(); first += kTextsPerTask) {
    for (const Code& code :
         embed_texts(parameters, anchors.subspan(first, std::min(kTextsPerTask, anchors.size() - first)))) {
      std::erase(missing_cells, find_cell(*parameters.cells, code));
    }
  }
  if (missing_cells.empty()) {
    return {};
  }
  const std::vector<Code> row_codes = embed_texts(parameters, row_texts);
  std::vector<std::string> texts(missing_cells.size());
  run_in_parallel(texts.size(), 1, [&](size_t index, size_t /*count*/) {
    texts[index] = build_cell_anchor(parameters, row_texts, row_codes, missing_cells[index]);
  });
  std::erase(texts, "");
  return texts;
}

}  // namespace driftless
