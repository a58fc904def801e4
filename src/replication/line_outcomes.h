// Reads and extends the record of the lines that a shard has decided for one request. Has no I/O.
#pragma once

#include <optional>

#include "common/types.h"
#include "proto/write.pb.h"

namespace driftless {

// The index in its request of the line from which batch.mutations(mutation_index) comes.
inline uint32_t get_line_index(const proto::WriteBatch& batch, int mutation_index) {
  return mutation_index < batch.line_indexes_size() ? batch.line_indexes(mutation_index) : mutation_index;
}

std::optional<Version> find_line_version(const proto::LineOutcomes& outcomes, uint32_t line_index);
// Returns null for a line that is not decided.
const proto::DocumentLineOutcome* find_document_line(const proto::LineOutcomes& outcomes,
                                                     uint32_t line_index);
bool has_decided_line(const proto::LineOutcomes& outcomes, const proto::DocumentMutation& document);

// added may be in any order. If a line has an outcome and a chosen_id_index, find_document_line() then
// returns the outcome.
void merge_line_outcomes(proto::LineOutcomes& outcomes, const proto::LineOutcomes& added);

// Removes the IDs, texts and metadata of the decided lines from an expanded batch, because an erasure may
// already have removed them from the shard. Returns whether it found such a line. The batch has the same
// outcome, unless the record expires before it is applied. It then fails with kSpaceMismatch and is not
// recorded, so the gateway sends it again.
bool redact_decided_lines(proto::WriteBatch& batch, const proto::LineOutcomes& outcomes);

}  // namespace driftless
