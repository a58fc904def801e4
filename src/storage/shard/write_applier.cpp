#include "storage/shard/write_applier.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "access/deleted_wall_values.h"
#include "common/passages/document_hash.h"
#include "common/passages/document_id.h"
#include "replication/batch_passages.h"
#include "replication/line_outcomes.h"
#include "replication/restore_state.h"
#include "replication/split_state.h"
#include "replication/update_history.h"
#include "replication/write_condition.h"
#include "schema/schema_state.h"
#include "storage/shard/deleted_metadata.h"
#include "storage/shard/document_rows.h"
#include "storage/shard/schema_rows.h"

namespace driftless {
namespace {

Status validate_digests(const proto::WriteBatch& write, const proto::ShardState& state) {
  bool has_put = false;
  for (const proto::Mutation* passage : list_batch_passages(write)) {
    has_put |= !passage->is_delete();
    if (!passage->is_delete() && passage->code_digests_size() != write.spaces_size()) {
      return make_error(ErrorCode::kInvalidArgument, "digest count mismatch: expected={}, actual={}",
                        write.spaces_size(), passage->code_digests_size());
    }
  }
  if (has_put && state.open_spaces().empty()) {
    return make_error(ErrorCode::kSpaceMismatch, "the shard has no open space yet");
  }
  for (const proto::SpaceState& space : state.open_spaces()) {
    if (has_put && std::ranges::count(write.spaces(), space.space()) == 0) {
      return make_error(ErrorCode::kSpaceMismatch, "the write has no digests in open space {}",
                        format_space_id(SpaceId{space.space()}));
    }
  }
  return {};
}

// Each document is compared with the state before the entry.
Status validate_documents(const proto::WriteBatch& write) {
  absl::flat_hash_set<std::string_view> ids;
  for (const proto::DocumentMutation& document : write.documents()) {
    const size_t passage_count = document.replacement().passages_size();
    if (!document.is_redacted() && (!write.mutations().empty() || !ids.insert(document.id()).second ||
                                    document.id().empty() || passage_count > kMaxDocumentPassageCount)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a document needs an ID that nothing else in its batch changes, and at most {} "
                        "passages: passage_count={}",
                        kMaxDocumentPassageCount, passage_count);
    }
  }
  return {};
}

bool deletes_listed_passages(const proto::DocumentMutation& document, const proto::DocumentRow& row) {
  const auto format_id = [&](uint32_t index) { return format_passage_id({document.id(), index}); };
  return document.change_case() == proto::DocumentMutation::CHANGE_NOT_SET ||
         std::ranges::equal(list_deleted_ids(document),
                            list_passage_indexes(row, document.replacement().passages_size()), {}, {},
                            format_id);
}

bool has_expected_state(const proto::DocumentMutation& document, const proto::DocumentRow& row) {
  return (!document.requires_listed_deletions() || deletes_listed_passages(document, row)) &&
         (!document.has_expected_metadata_digest() ||
          document.expected_metadata_digest() == compute_metadata_digest(row)) &&
         (!document.has_expected_text_hash() || document.expected_text_hash() == row.text_hash());
}

// Returns the gateway's verdict on put after the deletions of record, or null.
const proto::WallVerdict* find_deletion_verdict(const proto::Mutation& put, const std::string& record) {
  const auto verdict =
      std::ranges::find(put.wall_verdicts(), record, &proto::WallVerdict::deleted_wall_values);
  return verdict == put.wall_verdicts().end() ? nullptr : &*verdict;
}

}  // namespace

Result<proto::LineOutcomes> read_line_outcomes(const Tables& tables, ShardId shard,
                                               std::string_view request_id, LogPosition position) {
  return tables
      .read_message<proto::RequestRecord>(Table::kState,
                                          Key(shard, StateRow::kRequestRecord).append(request_id))
      .and_then([&](const std::optional<proto::RequestRecord>& record) {
        return tables.parse_row<proto::LineOutcomes>(
            record && !is_request_expired(*record, position) ? record->result() : "");
      });
}

WriteApplier::WriteApplier(const Tables& tables, ShardId shard, proto::ShardState& state,
                           RequestStore& requests, DecodedEntry& decoded, AppliedEntry& applied)
    : tables_(tables),
      shard_(shard),
      reader_(tables, shard),
      state_(state),
      requests_(requests),
      decoded_(decoded),
      write_(*decoded.record.mutable_write()),
      applied_(applied),
      text_versions_(decoded.text_hashes.size()) {}

Status WriteApplier::apply_write() {
  applied_.request_id = write_.request_id();
  const LogPosition request_position = get_request_position(state_, applied_.position);
  const auto found = find_valid_request(requests_, write_.request_id(), request_position);
  DRIFTLESS_RETURN_IF_ERROR(found);
  const std::optional<proto::RequestRecord>& earlier = *found;
  Result<proto::LineOutcomes> outcomes =
      tables_.parse_row<proto::LineOutcomes>(earlier ? earlier->result() : "");
  DRIFTLESS_RETURN_IF_ERROR(outcomes);
  recorded_ = std::move(*outcomes);

  const Result<proto::SchemaState> schema = read_schema_row(tables_, shard_, state_);
  DRIFTLESS_RETURN_IF_ERROR(schema);

  // A duplicate gets its outcome although the spaces or the restore have changed since.
  Status status;
  if (!earlier || !is_duplicate()) {
    status = validate_write().and_then([&] { return check_schema(*schema); }).and_then([&] {
      return write_.has_migration_version_floor() ? Status() : apply_restore_rules(write_, state_);
    });
  }
  if (!status) {
    applied_.versions = tl::unexpected(status.error());
    return {};
  }

  Result<SkippedDocuments> skipped_documents = find_skipped_documents(tables_, shard_, write_, refusals_);
  DRIFTLESS_RETURN_IF_ERROR(skipped_documents);
  skipped_documents_ = std::move(*skipped_documents);

  state_.set_last_version(std::max(state_.last_version(), write_.migration_version_floor()));
  applied_.changes.reserve(text_versions_.size());
  last_changes_.reserve(write_.mutations_size());
  for (int index = 0; index < write_.mutations_size(); ++index) {
    const Result<Version> version = apply_mutation(index);
    DRIFTLESS_RETURN_IF_ERROR(version);
    applied_.versions->push_back(*version);
  }
  size_t first_passage = write_.mutations_size();
  for (proto::DocumentMutation& document : *write_.mutable_documents()) {
    const Result<Version> version = apply_document(document, first_passage);
    DRIFTLESS_RETURN_IF_ERROR(version);
    applied_.versions->push_back(*version);
    first_passage += document.replacement().passages_size();
  }

  if (!tracks_deletions_) {
    DRIFTLESS_RETURN_IF_ERROR(deleted_wall_rows_.record_untracked_deletions(applied_.changes));
  }

  if (!write_.request_id().empty() && (!earlier || decided_.ByteSizeLong() != 0)) {
    merge_line_outcomes(recorded_, decided_);
    proto::RequestRecord record;
    record.set_position(earlier ? earlier->position() : to_underlying(request_position));
    record.set_result(recorded_.SerializeAsString());
    requests_.put_request(write_.request_id(), record);
  }
  return {};
}

bool WriteApplier::is_duplicate() const {
  for (int index = 0; index < write_.mutations_size(); ++index) {
    if (!find_line_version(recorded_, get_line_index(write_, index))) {
      return false;
    }
  }
  return std::ranges::all_of(write_.documents(), [&](const proto::DocumentMutation& document) {
    return document.is_redacted() || has_decided_line(recorded_, document);
  });
}

Status WriteApplier::validate_write() const {
  if (write_.has_migration_version_floor() != state_.is_migrating()) {
    return make_error(ErrorCode::kUnavailable, "shard {} is {}migrating", to_underlying(shard_),
                      state_.is_migrating() ? "" : "not ");
  }
  if (write_.expected_update_version() != find_last_update_version(state_, write_.update_field_mask())) {
    return make_error(ErrorCode::kPreconditionFailed, "{}", kOvertakingUpdateMessage);
  }
  for (int index = 0; index < write_.mutations_size(); ++index) {
    if (write_.mutations(index).is_redacted() &&
        !find_line_version(recorded_, get_line_index(write_, index))) {
      return make_error(ErrorCode::kSpaceMismatch, "the record of a redacted duplicate has expired");
    }
  }
  return validate_digests(write_, state_).and_then([&] { return validate_documents(write_); });
}

Status WriteApplier::check_schema(const proto::SchemaState& schema) {
  if (schema.fields().empty() && !schema.has_pending()) {
    return {};
  }
  const MetadataCheck check(schema);
  const auto check_line = [&](int index, std::string_view metadata) -> Status {
    Status status = check.check_metadata(metadata);
    if (!status && status.error().code == ErrorCode::kInvalidArgument) {
      refusals_.emplace(index, std::move(status.error().message));
      return {};
    }
    return status;
  };
  for (int index = 0; index < write_.mutations_size(); ++index) {
    if (const proto::Mutation& mutation = write_.mutations(index);
        !mutation.is_delete() && !find_line_version(recorded_, get_line_index(write_, index))) {
      DRIFTLESS_RETURN_IF_ERROR(check_line(index, mutation.metadata()));
    }
  }
  for (int index = 0; index < write_.documents_size(); ++index) {
    // The passages of a replacement have the same metadata.
    if (const auto& passages = write_.documents(index).replacement().passages(); !passages.empty()) {
      DRIFTLESS_RETURN_IF_ERROR(check_line(write_.mutations_size() + index, passages[0].metadata()));
    }
  }
  return {};
}

bool WriteApplier::report_refusal() {
  const auto found = refusals_.find(applied_.versions->size());
  if (found != refusals_.end()) {
    proto::MetadataRefusal& refusal = applied_.refusals.emplace_back();
    refusal.set_index(found->first);
    refusal.set_message(std::move(found->second));
  }
  return found != refusals_.end();
}

Result<Version> WriteApplier::apply_mutation(int index) {
  const uint32_t line_index = get_line_index(write_, index);
  if (const std::optional<Version> version = find_line_version(recorded_, line_index)) {
    return *version;
  }
  const auto record_line = [&](Version version) {
    decided_.add_line_indexes(line_index);
    decided_.add_versions(version);
    return version;
  };
  if (report_refusal()) {
    return write_.records_refusals() ? record_line(kRefusedVersion) : kRefusedVersion;
  }
  proto::Mutation& mutation = *write_.mutable_mutations(index);
  if (mutation.is_metadata_hidden()) {
    return record_line(kHiddenMetadataVersion);
  }
  if (write_.has_missing_restore()) {
    if (const auto skipped = skipped_documents_.find(make_skipped_key(write_, mutation.id()));
        skipped != skipped_documents_.end()) {
      return skipped->second == kRefusedVersion ? kRefusedVersion : record_line(skipped->second);
    }
  }
  if (undecided_ids_.contains(mutation.id())) {
    return kUndecidedVersion;
  }
  const Result<std::span<const std::string>> document = list_document_metadata(mutation.id());
  DRIFTLESS_RETURN_IF_ERROR(document);
  Result<std::optional<PassageRecord>> previous = find_current_record(index);
  DRIFTLESS_RETURN_IF_ERROR(previous);
  std::optional<CurrentPassage> current;
  if (const std::optional<PassageRecord>& record = *previous) {
    current = {record->version, record->text_hash, record->metadata, record->text_digest};
  }
  auto wall_outcome =
      wall_rules_.find_outcome(mutation, {current ? std::optional(current->metadata) : std::nullopt,
                                          *document, write_.restore_attempt_id() != 0});
  if (!wall_outcome) {
    return defer_mutation(index, std::move(wall_outcome.error()));
  }
  if (const std::optional<Version> skip_reason = find_skip_reason(mutation, *wall_outcome, current)) {
    return record_line(*skip_reason);
  }
  if (write_.wall_protection().is_strict() && write_.restore_attempt_id() == 0 && !mutation.is_delete()) {
    const Result<bool> is_other_version = may_store_other_file_version(
        tables_, shard_, mutation, document->empty() ? std::string_view() : document->front(),
        current ? std::optional(current->text_hash == decoded_.text_hashes[index]) : std::nullopt);
    DRIFTLESS_RETURN_IF_ERROR(is_other_version);
    if (*is_other_version) {
      return record_line(kWallFieldOmittedVersion);
    }
  }
  if (mutation.is_delete() && !current) {
    return record_line(allocate_version());
  }
  if (tracks_deletions_ && mutation.is_delete()) {
    DRIFTLESS_RETURN_IF_ERROR(deleted_wall_rows_.record_deletion(mutation.id(), current->metadata));
  } else if (tracks_deletions_ && !current) {
    const Result<std::optional<Version>> checked = check_creation(index, !document->empty());
    DRIFTLESS_RETURN_IF_ERROR(checked);
    if (const std::optional<Version>& refusal = *checked) {
      return *refusal == kUndecidedVersion ? *refusal : record_line(*refusal);
    }
    DRIFTLESS_RETURN_IF_ERROR(deleted_wall_rows_.record_creation(mutation.id()));
  }
  last_changes_[mutation.id()] = applied_.changes.size();
  PassageChange& change = applied_.changes.emplace_back(PassageChange{.previous = std::move(*previous)});
  if (mutation.is_delete()) {
    return record_line(allocate_version());
  }
  add_put(change, mutation, index);
  return record_line(state_.last_version());
}

Result<std::optional<PassageRecord>> WriteApplier::find_current_record(int mutation_index) const {
  if (const auto last = last_changes_.find(write_.mutations(mutation_index).id());
      last != last_changes_.end()) {
    return applied_.changes[last->second].current;
  }
  const Version stored_version = decoded_.stored_versions[mutation_index];
  if (stored_version == 0) {
    return std::nullopt;
  }
  return reader_.read_record(stored_version);
}

Result<std::span<const std::string>> WriteApplier::list_document_metadata(std::string_view passage_id) {
  const std::string_view id =
      wall_rules_.is_active() ? parse_passage_id(passage_id).value_or(PassageLocation()).document_id : "";
  if (id.empty()) {
    return {};
  }
  const auto [entry, is_new] = document_metadata_.try_emplace(std::string(id));
  std::vector<std::string>& list = entry->second;
  if (!is_new) {
    return list;
  }
  const Result<proto::DocumentRow> row = read_document_row(tables_, shard_, id);
  DRIFTLESS_RETURN_IF_ERROR(row);
  const Result<std::string> metadata = find_document_metadata(reader_, id, *row);
  DRIFTLESS_RETURN_IF_ERROR(metadata);
  if (metadata->empty()) {
    return list;
  }
  list.push_back(*metadata);
  if (wall_rules_.is_caller_restricted()) {
    absl::flat_hash_set<std::string> listed{*metadata};
    DRIFTLESS_RETURN_IF_ERROR(visit_document_metadata(reader_, id, *row, [&](const std::string& stored) {
      if (listed.insert(stored).second) {
        list.push_back(stored);
      }
      return true;
    }));
  }
  return list;
}

Result<Version> WriteApplier::apply_document(proto::DocumentMutation& document, size_t first_passage) {
  if (document.is_redacted() || has_decided_line(recorded_, document)) {
    return kConditionFailedVersion;
  }
  const Result<proto::DocumentRow> row = read_document_row(tables_, shard_, document.id());
  DRIFTLESS_RETURN_IF_ERROR(row);
  if (!has_expected_state(document, *row)) {
    return kConditionFailedVersion;
  }
  if (checks_deleted_walls() && !document.replacement().passages().empty()) {
    // The gateway refuses the line once it has read the record.
    const Result<std::string> record = read_deleted_wall_values(tables_, shard_, document.id(), *row);
    DRIFTLESS_RETURN_IF_ERROR(record);
    if (!repeats_deleted_wall_values(*record, wall_rules_.get_fields(), document.id(),
                                     document.replacement().metadata()) &&
        find_deletion_verdict(document.replacement().passages(0), *record) == nullptr) {
      return kConditionFailedVersion;
    }
  }
  if (report_refusal()) {
    return kRefusedVersion;
  }
  decided_.mutable_document_lines()->MergeFrom(document.lines());
  if (document.change_case() == proto::DocumentMutation::CHANGE_NOT_SET) {
    return allocate_version();
  }
  document_marks_[document.id()] = false;
  const size_t first_change = applied_.changes.size();
  const size_t passage_count = document.replacement().passages_size();
  for (size_t index = 0; index < passage_count; ++index) {
    add_put(applied_.changes.emplace_back(),
            *document.mutable_replacement()->mutable_passages(static_cast<int>(index)),
            first_passage + index);
  }
  DRIFTLESS_RETURN_IF_ERROR(visit_document_records(
      reader_, document.id(), list_passage_indexes(*row), [&](uint32_t index, PassageRecord& record) {
        (index < passage_count ? applied_.changes[first_change + index] : applied_.changes.emplace_back())
            .previous = std::move(record);
        return true;
      }));
  if (tracks_deletions_ && passage_count != 0) {
    DRIFTLESS_RETURN_IF_ERROR(deleted_wall_rows_.record_replacement(document.id()));
  }
  if (tracks_deletions_) {
    for (const PassageChange& change : std::span(applied_.changes).subspan(first_change + passage_count)) {
      const PassageRecord& removed = *change.previous;
      DRIFTLESS_RETURN_IF_ERROR(passage_count == 0
                                    ? deleted_wall_rows_.record_deletion(removed.id, removed.metadata)
                                    : deleted_wall_rows_.record_truncation(removed.id, removed.metadata));
    }
  }
  return passage_count == 0 ? allocate_version() : state_.last_version();
}

Version WriteApplier::defer_mutation(int index, proto::StoredWallValues values) {
  undecided_ids_.insert(write_.mutations(index).id());
  proto::MetadataRefusal& refusal = applied_.refusals.emplace_back();
  refusal.set_index(index);
  *refusal.mutable_unchecked_values() = std::move(values);
  return kUndecidedVersion;
}

bool WriteApplier::checks_deleted_walls() const {
  return tracks_deletions_ && !wall_rules_.allows_removal() && write_.restore_attempt_id() == 0;
}

Result<std::optional<Version>> WriteApplier::check_creation(int index, bool has_stored_document) {
  if (!checks_deleted_walls()) {
    return std::nullopt;
  }
  const proto::Mutation& put = write_.mutations(index);
  if ((write_.wall_protection().is_export() || put.is_listed()) && !has_stored_document &&
      !last_changes_.contains(put.id())) {
    const Result<bool> is_known = was_passage_deleted(tables_, shard_, put.id());
    DRIFTLESS_RETURN_IF_ERROR(is_known);
    if (!*is_known) {
      return kWallFieldOmittedVersion;
    }
  }
  const bool is_strict = write_.wall_protection().is_strict();
  Result<std::string> record = deleted_wall_rows_.find_passage_record(put.id());
  DRIFTLESS_RETURN_IF_ERROR(record);
  Result<bool> differs = is_strict && !has_all_wall_fields(*record, wall_rules_.get_fields())
                             ? differs_from_deleted_passage(put)
                             : false;
  DRIFTLESS_RETURN_IF_ERROR(differs);
  // A passage that is added to a deleted document stays behind the document's walls.
  if (const std::optional<PassageLocation> location = parse_passage_id(put.id());
      !*differs && location && !has_stored_document) {
    if (record->empty()) {
      record = deleted_wall_rows_.find_document_record(location->document_id);
      DRIFTLESS_RETURN_IF_ERROR(record);
    }
    if (is_strict && !has_all_wall_fields(*record, wall_rules_.get_fields())) {
      differs = differs_from_deleted_document(put);
      DRIFTLESS_RETURN_IF_ERROR(differs);
    }
  }
  if (*differs) {
    return kWallFieldOmittedVersion;
  }
  if (repeats_deleted_wall_values(*record, wall_rules_.get_fields(), get_routing_key(put.id()),
                                  put.metadata())) {
    return std::nullopt;
  }
  if (const proto::WallVerdict* verdict = find_deletion_verdict(put, *record)) {
    return verdict->outcome() == proto::WallVerdict::ADMITTED ? std::nullopt
                                                              : std::optional(kWallFieldOmittedVersion);
  }
  // The entry that deletes a passage still has its values, on which the gateway can test the walls.
  if (const auto deletion = last_changes_.find(put.id()); deletion != last_changes_.end()) {
    proto::StoredWallValues values;
    values.set_replaced(
        select_wall_values(applied_.changes[deletion->second].previous->metadata, wall_rules_.get_fields()));
    if (hash_deleted_wall_values(wall_rules_.get_fields(), get_routing_key(put.id()), values.replaced()) ==
        *record) {
      return defer_mutation(index, std::move(values));
    }
  }
  return kWallFieldOmittedVersion;
}

Result<bool> WriteApplier::differs_from_deleted_passage(const proto::Mutation& put) {
  Result<bool> differs = was_deleted_with_other_metadata(tables_, shard_, put.id(), put.metadata());
  if (!differs.value_or(false) || !parse_passage_id(put.id())) {
    return differs;
  }
  return deleted_wall_rows_.find_truncation_record(put.id()).map([&](const std::string& record) {
    const WallFields& fields = wall_rules_.get_fields();
    return !has_all_wall_fields(record, fields) ||
           !repeats_deleted_wall_values(record, fields, get_routing_key(put.id()), put.metadata());
  });
}

Result<bool> WriteApplier::differs_from_deleted_document(const proto::Mutation& put) {
  const std::string_view routing_key = get_routing_key(put.id());
  if ((compared_document_.first == routing_key && compared_document_.second == put.metadata()) ||
      !has_document_field(routing_key, put.metadata())) {
    return false;
  }
  // The rest of the document may have been put behind a wall after the deletion of this passage.
  Result<bool> differs =
      was_any_passage_deleted_with_other_metadata(tables_, shard_, routing_key, put.metadata());
  if (!differs.value_or(true)) {
    compared_document_ = {std::string(routing_key), put.metadata()};
  }
  return differs;
}

Version WriteApplier::allocate_version() {
  state_.set_last_version(state_.last_version() + 1);
  return state_.last_version();
}

void WriteApplier::add_put(PassageChange& change, proto::Mutation& put, size_t passage_index) {
  change.text = std::move(*put.mutable_text());
  if (put.is_document_incomplete()) {
    document_marks_[std::string(get_routing_key(put.id()))] = true;
  }
  PassageRecord& record = change.current.emplace();
  record.version = text_versions_[passage_index] = allocate_version();
  record.id = std::move(*put.mutable_id());
  record.metadata = std::move(*put.mutable_metadata());
  record.text_hash = decoded_.text_hashes[passage_index];
  record.text_digest = decoded_.text_digests[passage_index];
  for (const proto::SpaceState& space : state_.open_spaces()) {
    const auto space_index = std::ranges::find(write_.spaces(), space.space()) - write_.spaces().begin();
    record.digests.push_back({SpaceId{space.space()}, put.code_digests(static_cast<int>(space_index))});
  }
}

}  // namespace driftless
