#include "gateway/documents/group_repetition.h"

#include <set>

#include "common/hash.h"
#include "common/json.h"
#include "common/passages/document_id.h"
#include "replication/deduplication.h"
#include "replication/number_ranges.h"
#include "replication/recent_deletes.h"

namespace driftless {
namespace {

namespace json = boost::json;

// Returns null if the record lacks the line. LineOutcome::line_number holds DocumentLine::line_index.
const proto::LineOutcome* find_outcome(const DocumentLine& line, const proto::ChangeRecord& record) {
  const auto outcome = std::partition_point(
      record.lines().begin(), record.lines().end(),
      [&](const proto::LineOutcome& other) { return other.line_number() < line.line_index; });
  return outcome != record.lines().end() && outcome->line_number() == line.line_index ? &*outcome : nullptr;
}

// A record holds no message, because that may quote data that has to be erased.
LineResult find_recorded_result(const DocumentLine& line, std::span<const std::string> ids,
                                const proto::LineOutcome* outcome) {
  const bool is_recorded = outcome != nullptr;
  for (const std::string& id : line.ids) {
    if (is_recorded && outcome->error_code() == 0 && hash_identifier(id) == outcome->id_hash()) {
      return std::ranges::lower_bound(ids, id) - ids.begin();
    }
  }
  return make_error(is_recorded && outcome->error_code() != 0 ? static_cast<ErrorCode>(outcome->error_code())
                                                              : ErrorCode::kConflict,
                    "an earlier attempt with this Idempotency-Key refused the line: send it with a new key");
}

// Returns the metadata that the remaining passages get, or nothing if the stored passages do not decide it.
std::optional<std::string> restore_metadata(std::span<const DocumentLine* const> lines, std::string_view id,
                                            const proto::UnfinishedDocument& unfinished,
                                            const MetadataSet& pending_metadata,
                                            const MetadataSet& stored_metadata) {
  const auto is_planned = [&](std::string_view text) {
    return hash_metadata(text) == unfinished.metadata_hash();
  };
  const auto written = std::find_if(stored_metadata.begin(), stored_metadata.end(), is_planned);
  if (pending_metadata.empty() && written != stored_metadata.end()) {
    return *written;
  }
  const Result<std::string> metadata = build_final_metadata(lines, id, pending_metadata);
  return metadata && is_planned(*metadata) ? std::optional(*metadata) : std::nullopt;
}

}  // namespace

GroupRepetition::GroupRepetition(std::span<const DocumentLine> lines, std::span<const std::string> ids,
                                 const Caller& caller, std::string_view change_id, proto::ChangeRecord record,
                                 const UnfinishedDocuments& unfinished,
                                 std::span<const proto::ChangeState> progress)
    : lines_(lines),
      ids_(ids),
      walls_(caller.wall_guard),
      record_(std::move(record)),
      documents_(ids.size()) {
  for (const DocumentLine& line : lines) {
    const proto::LineOutcome* outcome = find_outcome(line, record_);
    if (const LineResult& index = recorded_results_.emplace_back(find_recorded_result(line, ids, outcome))) {
      documents_[*index].lines.push_back(&line);
      documents_[*index].deleted_indexes = list_numbers(outcome->deleted_indexes());
    }
  }
  for (const auto& [id, document] : unfinished) {
    if (document.change_id() == change_id) {
      documents_[std::ranges::lower_bound(ids, id) - ids.begin()].unfinished = document;
    }
  }
  for (const proto::ChangeState& shard : progress) {
    applied_id_hashes_.insert(shard.progress().id_hashes().begin(), shard.progress().id_hashes().end());
    recent_deletes_.push_back(shard.lock_table().recent_deletes());
  }
}

void GroupRepetition::add_stored_passage(const proto::DocumentPassage& passage, const std::string& metadata) {
  Document& document = documents_[passage.document_index()];
  if (record_.is_finished() || is_applied(passage.document_index(), passage.passage_index())) {
    return;
  }
  const ShardId shard =
      compute_shard(format_passage_id({ids_[passage.document_index()], passage.passage_index()}),
                    record_.last_versions_size());
  const bool is_later_put = passage.version() > record_.last_versions(static_cast<int>(to_underlying(shard)));
  if (is_later_put) {
    document.later_indexes.insert(passage.passage_index());
    document.later_metadata.insert(metadata);
  } else {
    document.pending_metadata.insert(metadata);
  }
}

std::vector<LineResult> GroupRepetition::continue_lines(std::span<DocumentChange> changes,
                                                        std::span<const LineResult> trial_results,
                                                        const DocumentRules& rules, bool is_cancellation) {
  std::vector<LineResult> results = recorded_results_;
  // A refusal whose cause remains gets its message again.
  for (size_t index = 0; index < results.size(); ++index) {
    if (!results[index] && !trial_results[index] &&
        results[index].error().code == trial_results[index].error().code) {
      results[index] = trial_results[index];
    }
  }
  for (size_t index = 0; !record_.is_finished() && index < documents_.size(); ++index) {
    if (documents_[index].lines.empty() || is_complete(index, changes[index])) {
      continue;
    }
    Status status =
        is_cancellation
            ? make_error(
                  ErrorCode::kConflict,
                  "the write with this Idempotency-Key is cancelled, and may have applied a part of the line")
            : check_target(index, trial_results);
    if (status) {
      status = continue_document(index, changes[index], rules.mandatory_filter);
    }
    if (!status) {
      for (const DocumentLine* line : documents_[index].lines) {
        results[line - lines_.data()] = tl::unexpected(status.error());
      }
    }
  }
  return results;
}

proto::ChangeStateUpdate GroupRepetition::make_completion_update(
    std::span<const DocumentChange> changes) const {
  proto::ChangeStateUpdate update;
  for (size_t index = 0; !record_.is_finished() && index < documents_.size(); ++index) {
    const std::optional<proto::UnfinishedDocument>& row = documents_[index].unfinished;
    if (!row || documents_[index].lines.empty() || !is_complete(index, changes[index])) {
      continue;
    }
    // The marks belong to later changes by filter, which are unfinished.
    if ((row->has_delete_mark() || row->has_update_mark()) && !changes[index].stored_versions.empty()) {
      (*update.add_unfinished_documents() = *row).clear_change_id();
    } else {
      *update.add_finished_documents() = *row;
    }
  }
  return update;
}

bool GroupRepetition::is_applied(size_t document_index, uint64_t passage_index) const {
  return applied_id_hashes_.contains(
      hash_identifier(format_passage_id({ids_[document_index], passage_index})));
}

size_t GroupRepetition::count_applied_puts(size_t index) const {
  size_t put_count = 0;
  for (uint64_t passage_index = 0; passage_index < documents_[index].lines.back()->texts.size();
       ++passage_index) {
    put_count += is_applied(index, passage_index) ? 1 : 0;
  }
  return put_count;
}

bool GroupRepetition::is_complete(size_t index, const DocumentChange& change) const {
  const Document& document = documents_[index];
  const size_t passage_count = document.lines.back()->texts.size();
  if (count_applied_puts(index) != passage_count) {
    return false;
  }
  return (passage_count == 0 && change.stored_versions.empty()) ||
         std::ranges::all_of(document.deleted_indexes,
                             std::bind_front(&GroupRepetition::is_applied, this, index));
}

// For an absent passage of an unfinished document. Beyond the old end, a put may have preceded the delete.
bool GroupRepetition::may_have_later_delete(size_t document_index, uint64_t passage_index) const {
  const std::string id = format_passage_id({ids_[document_index], passage_index});
  const auto shard_index = to_underlying(compute_shard(id, record_.last_versions_size()));
  const std::optional<proto::UnfinishedDocument>& unfinished = documents_[document_index].unfinished;
  return (unfinished && passage_index < unfinished->stored_end_index()) ||
         is_possibly_deleted(recent_deletes_[shard_index], id,
                             record_.last_versions(static_cast<int>(shard_index)));
}

// The lines cannot succeed beside such a put, because its passage would stay outside their wall.
bool GroupRepetition::has_put_outside_wall(const Document& document) {
  return std::ranges::any_of(document.later_metadata, [&](const std::string& metadata) {
    return std::ranges::any_of(document.lines, [&](const DocumentLine* line) {
      return walls_ && !walls_->check_replacement(line->metadata, metadata);
    });
  });
}

// Other requests have not seen a line of which no passage is written, so it takes effect after them. If other
// documents decide its target or its acceptance, the first attempt's decision must still be valid.
Status GroupRepetition::check_target(size_t index, std::span<const LineResult> trial_results) const {
  const std::vector<const DocumentLine*>& lines = documents_[index].lines;
  if (count_applied_puts(index) != 0) {
    return {};
  }
  for (const DocumentLine* line : lines) {
    const LineResult& result = trial_results[line - lines_.data()];
    if ((line->ids.size() > 1 || !line->possible_duplicates.empty()) && result != index) {
      return result ? make_overtaken_error(ids_[*result]) : tl::unexpected(result.error());
    }
  }
  return {};
}

Status GroupRepetition::continue_document(size_t index, DocumentChange& change,
                                          const Filter& mandatory_filter) {
  Document& document = documents_[index];
  if (!document.unfinished) {
    return make_overtaken_error(ids_[index]);
  }
  const proto::UnfinishedDocument& unfinished = *document.unfinished;
  const DocumentLine& last_line = *document.lines.back();
  // After an update, versions do not distinguish the old text from that of a later put.
  if (unfinished.has_updated_passages() || has_put_outside_wall(document) ||
      (unfinished.has_deleted_passages() && !last_line.texts.empty())) {
    return make_overtaken_error(ids_[index]);
  }
  DRIFTLESS_RETURN_IF_ERROR(check_document_visible(document.pending_metadata, mandatory_filter));
  absl::flat_hash_set<uint64_t> kept_indexes = std::move(document.later_indexes);
  for (const auto& [passage_index, version] : change.stored_versions) {
    if (is_applied(index, passage_index)) {
      kept_indexes.insert(passage_index);
    }
  }
  bool has_pending_put = false;
  for (uint64_t passage_index = 0; passage_index < last_line.texts.size(); ++passage_index) {
    if (is_applied(index, passage_index)) {
      kept_indexes.insert(passage_index);
    }
    if (kept_indexes.contains(passage_index)) {
      continue;
    }
    if (!change.stored_versions.contains(passage_index) && may_have_later_delete(index, passage_index)) {
      return make_overtaken_error(ids_[index]);
    }
    has_pending_put = true;
  }
  if (has_pending_put) {
    const std::optional<std::string> metadata =
        restore_metadata(document.lines, ids_[index], unfinished, document.pending_metadata, change.metadata);
    if (!metadata) {
      return make_overtaken_error(ids_[index]);
    }
    DRIFTLESS_RETURN_IF_ERROR(check_metadata_visible(*metadata, mandatory_filter));
    change.metadata = {*metadata};
  }
  change.kept_indexes = std::move(kept_indexes);
  change.line = &last_line;
  return {};
}

void record_line_results(std::span<const DocumentLine> lines, std::span<const std::string> ids,
                         std::span<const DocumentChange> changes, std::span<const LineResult> results,
                         proto::ChangeRecord& record) {
  for (size_t index = 0; index < lines.size(); ++index) {
    proto::LineOutcome& outcome = *record.add_lines();
    outcome.set_line_number(lines[index].line_index);
    if (const LineResult& result = results[index]) {
      outcome.set_id_hash(hash_identifier(ids[*result]));
      if (!record.is_finished() && changes[*result].line == &lines[index]) {
        for (const uint64_t passage_index : list_deleted_indexes(changes[*result])) {
          add_number(*outcome.mutable_deleted_indexes(), passage_index);
        }
      }
    } else {
      outcome.set_error_code(to_underlying(result.error().code));
    }
  }
}

std::optional<proto::ReplacedFields> list_replaced_fields(std::span<const DocumentChange> changes) {
  std::map<uint64_t, size_t> amendment_counts;  // By field hash.
  for (const DocumentChange& change : changes) {
    if (change.line != nullptr && !change.line->texts.empty() && !change.stored_versions.empty()) {
      std::set<uint64_t> hashes{kTextFieldHash};
      for (const json::key_value_pair& member : parse_metadata(change.line->metadata)) {
        hashes.insert(hash_field_name(member.key()));
      }
      for (const uint64_t hash : hashes) {
        ++amendment_counts[hash];
      }
    }
  }
  proto::ReplacedFields fields;
  for (const auto& [hash, count] : amendment_counts) {
    if (count == amendment_counts.at(kTextFieldHash)) {
      fields.add_hashes(hash);
    }
  }
  return amendment_counts.empty() ? std::nullopt : std::optional(std::move(fields));
}

uint64_t hash_metadata(std::string_view metadata) {
  std::map<std::string, std::string> values;
  for (const auto& [field, value] : parse_metadata(metadata)) {
    if (!value.is_null()) {
      values.emplace(field, format_json(value));
    }
  }
  std::string text;
  for (const auto& [field, value] : values) {
    append_json_string(text, field);
    text += value;
  }
  return hash_identifier(text);
}

}  // namespace driftless
