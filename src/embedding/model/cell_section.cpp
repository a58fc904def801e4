#include "embedding/model/cell_section.h"

#include <cstring>

#include "embedding/cells/cell_model.h"
#include "embedding/cells/term_model.h"
#include "embedding/model/bundle_fields.h"
#include "embedding/model/bundle_limits.h"
#include "embedding/model/byte_view.h"

namespace driftless {
namespace {

struct CellHeader {
  uint32_t cell_count = 0;
  uint32_t axis_count = 0;
  uint32_t pair_count = 0;
  TermSettings terms;
};
static_assert(sizeof(CellHeader) == 32);

Status validate_header(const CellHeader& header, const Vocabulary& vocabulary) {
  DRIFTLESS_RETURN_IF_ERROR(check_range("cell_count", header.cell_count, 1, kMaxCellCount));
  if (header.axis_count != 16 && header.axis_count != 24 && header.axis_count != 32) {
    return make_error(ErrorCode::kCorruption, "model bundle has axis_count={}: expected 16, 24 or 32",
                      header.axis_count);
  }
  const TermSettings& terms = header.terms;
  DRIFTLESS_RETURN_IF_ERROR(
      check_range("max_query_term_count", terms.max_query_term_count, 0, kMaxQueryTermCount));
  DRIFTLESS_RETURN_IF_ERROR(check_range("query_weight_sum", terms.query_weight_sum, 0, kMaxTermWeightSum));
  DRIFTLESS_RETURN_IF_ERROR(
      check_range("skipped_word_count", terms.skipped_word_count, 0, vocabulary.get_stop_word_count()));
  return check_range("pair_count", header.pair_count, 0, kMaxPairTermCount);
}

}  // namespace

std::string serialize_cell_section(const ModelContents& contents) {
  const CellModel& cells = *contents.parameters.cells;
  const TermTables& tables = contents.parameters.terms->get_tables();
  const CellHeader header = {cells.get_axes().cell_count, cells.get_axes().axis_count,
                             static_cast<uint32_t>(tables.pair_weights.size()),
                             contents.parameters.terms->get_settings()};
  std::string bytes(view_array_bytes(std::span(&header, 1)));
  bytes += view_array_bytes(cells.get_centers());
  bytes += view_array_bytes(cells.get_axes().axes);
  bytes += view_array_bytes(tables.word_weights);
  bytes += view_array_bytes(tables.pairs->get_keys());
  bytes += view_array_bytes(tables.pair_weights);
  bytes += view_array_bytes(contents.anchor_digests);
  return bytes;
}

Status parse_cell_section(std::string_view bytes, ModelContents& contents) {
  CellHeader header;
  DRIFTLESS_RETURN_IF_ERROR(check_range("cell_section_bytes", bytes.size(), sizeof(header), kMaxBundleBytes));
  std::memcpy(&header, bytes.data(), sizeof(header));
  const Vocabulary& vocabulary = *contents.parameters.tokenizer.vocabulary;
  DRIFTLESS_RETURN_IF_ERROR(validate_header(header, vocabulary));
  const size_t expected_size =
      sizeof(header) + size_t{header.cell_count} * (1 + header.axis_count) * sizeof(Code) +
      vocabulary.get_keys().size() * sizeof(TermWeight) +
      header.pair_count * (sizeof(uint64_t) + sizeof(TermWeight)) + kAnchorCount * sizeof(uint64_t);
  DRIFTLESS_RETURN_IF_ERROR(check_range("cell_section_bytes", bytes.size(), expected_size, expected_size));
  bytes.remove_prefix(sizeof(header));

  std::vector<Code> centers(header.cell_count);
  CellAxes axes = {header.cell_count, header.axis_count,
                   std::vector<Code>(centers.size() * header.axis_count)};
  TermTables tables = {.word_weights = std::vector<TermWeight>(vocabulary.get_keys().size()),
                       .pair_weights = std::vector<TermWeight>(header.pair_count)};
  std::vector<uint64_t> pair_keys(header.pair_count);
  contents.anchor_digests.resize(kAnchorCount);
  consume_array(bytes, centers);
  consume_array(bytes, axes.axes);
  consume_array(bytes, tables.word_weights);
  consume_array(bytes, pair_keys);
  consume_array(bytes, tables.pair_weights);
  consume_array(bytes, contents.anchor_digests);
  auto pairs = create_pair_dictionary(std::move(pair_keys));
  DRIFTLESS_RETURN_IF_ERROR(pairs);
  tables.pairs = std::move(*pairs);
  contents.parameters.cells = std::make_shared<CellModel>(std::move(centers), std::move(axes));
  contents.parameters.terms = std::make_shared<TermModel>(header.terms, std::move(tables));
  return {};
}

}  // namespace driftless
