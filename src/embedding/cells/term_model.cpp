#include "embedding/cells/term_model.h"

#include "common/hash.h"
#include "embedding/model/byte_view.h"

namespace driftless {

TermModel::TermModel(TermSettings settings, TermTables tables)
    : settings_(settings),
      tables_(std::move(tables)),
      table_checksum_(
          hash_bytes(view_array_bytes(tables_.word_weights),
                     hash_bytes(view_array_bytes(tables_.pair_weights), tables_.pairs->get_checksum()))) {}

uint64_t TermModel::compute_checksum() const {
  return hash_bytes(view_array_bytes(std::span(&settings_, 1)), table_checksum_);
}

Result<std::shared_ptr<const Vocabulary>> create_pair_dictionary(std::vector<uint64_t> keys) {
  return Vocabulary::create(std::move(keys), /*stop_word_count=*/0, /*hashed_row_count=*/1, kShortKeyMask);
}

}  // namespace driftless
