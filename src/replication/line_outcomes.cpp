#include "replication/line_outcomes.h"

#include <algorithm>

namespace driftless {

std::optional<Version> find_line_version(const proto::LineOutcomes& outcomes, uint32_t line_index) {
  const auto& indexes = outcomes.line_indexes();
  const auto found = std::lower_bound(indexes.begin(), indexes.end(), line_index);
  if (found == indexes.end() || *found != line_index) {
    return std::nullopt;
  }
  return outcomes.versions(static_cast<int>(found - indexes.begin()));
}

const proto::DocumentLineOutcome* find_document_line(const proto::LineOutcomes& outcomes,
                                                     uint32_t line_index) {
  const auto& lines = outcomes.document_lines();
  const auto found = std::partition_point(
      lines.begin(), lines.end(),
      [&](const proto::DocumentLineOutcome& line) { return line.line_index() < line_index; });
  return found != lines.end() && found->line_index() == line_index ? &*found : nullptr;
}

bool has_decided_line(const proto::LineOutcomes& outcomes, const proto::DocumentMutation& document) {
  return std::ranges::any_of(document.lines(), [&](const proto::DocumentLineOutcome& line) {
    const proto::DocumentLineOutcome* recorded = find_document_line(outcomes, line.line_index());
    return recorded != nullptr && !(recorded->has_chosen_id_index() && line.follows_choice());
  });
}

void merge_line_outcomes(proto::LineOutcomes& outcomes, const proto::LineOutcomes& added) {
  outcomes.MergeFrom(added);
  auto& documents = *outcomes.mutable_document_lines();
  std::sort(documents.pointer_begin(), documents.pointer_end(), [](const auto* first, const auto* second) {
    return std::pair(first->line_index(), first->has_chosen_id_index()) <
           std::pair(second->line_index(), second->has_chosen_id_index());
  });
  if (std::ranges::is_sorted(outcomes.line_indexes())) {
    return;
  }
  std::vector<std::pair<uint32_t, Version>> lines(outcomes.line_indexes_size());
  for (int index = 0; index < outcomes.line_indexes_size(); ++index) {
    lines[index] = {outcomes.line_indexes(index), outcomes.versions(index)};
  }
  std::ranges::sort(lines);
  for (int index = 0; index < outcomes.line_indexes_size(); ++index) {
    outcomes.set_line_indexes(index, lines[index].first);
    outcomes.set_versions(index, lines[index].second);
  }
}

bool redact_decided_lines(proto::WriteBatch& batch, const proto::LineOutcomes& outcomes) {
  int redacted_count = 0;
  for (int index = 0; index < batch.mutations_size(); ++index) {
    if (find_line_version(outcomes, get_line_index(batch, index))) {
      proto::Mutation& mutation = *batch.mutable_mutations(index) = {};
      mutation.set_is_delete(true);
      mutation.set_is_redacted(true);
      ++redacted_count;
    }
  }
  for (proto::DocumentMutation& document : *batch.mutable_documents()) {
    if (has_decided_line(outcomes, document)) {
      document.Clear();
      document.set_is_redacted(true);
      ++redacted_count;
    }
  }
  return redacted_count != 0;
}

}  // namespace driftless
