#include "gateway/backup/export_lines.h"

#include <algorithm>

namespace driftless {

std::vector<uint64_t> restrict_export_puts(BulkPlan& plan, bool is_export) {
  std::vector<uint64_t> line_numbers;
  for (std::vector<BulkBatch>& batches : plan.batches) {
    for (BulkBatch& planned : batches) {
      proto::WriteBatch& batch = planned.batch;
      if (batch.wall_protection().tracks_deletions()) {
        batch.mutable_wall_protection()->set_is_export(is_export);
        continue;
      }
      const bool keeps_walls = batch.has_wall_protection() && !batch.wall_protection().allows_removal() &&
                               batch.restore_attempt_id() == 0;
      for (int index = 0; index < batch.mutations_size(); ++index) {
        proto::Mutation& put = *batch.mutable_mutations(index);
        if (keeps_walls && !put.is_delete() && (is_export || put.is_listed())) {
          put.mutable_condition()->mutable_if_match()->set_matches_any(true);
          line_numbers.push_back(planned.line_numbers[index]);
        }
        put.clear_is_listed();
      }
    }
  }
  std::ranges::sort(line_numbers);
  return line_numbers;
}

void describe_creation_refusals(std::span<const uint64_t> line_numbers, std::string_view message,
                                BulkResult& result) {
  for (size_t index = 0; LineError & line : result.errors) {
    const bool has_message = index++ < kMaxInvalidLineCount;
    if (line.error.code == ErrorCode::kPreconditionFailed &&
        std::ranges::binary_search(line_numbers, line.line_number)) {
      line.error.code = ErrorCode::kConflict;
      if (has_message) {
        line.error.message = message;
      }
    }
  }
}

void describe_export_refusals(std::span<const uint64_t> line_numbers, BulkResult& result) {
  describe_creation_refusals(line_numbers,
                             "the passage is from an export or a list, and may have been deleted behind a "
                             "wall, which the cluster cannot "
                             "check before its upgrade is finalized: run `driftless cluster "
                             "finalize-upgrade`, or lift the wall with "
                             "--allow-wall-removal or the header Wall-Removal: allow",
                             result);
}

}  // namespace driftless
