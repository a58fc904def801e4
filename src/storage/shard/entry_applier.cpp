#include "storage/shard/entry_applier.h"

#include <algorithm>

#include "common/hash.h"
#include "common/passages/document_id.h"
#include "common/passages/stored_text.h"
#include "replication/batch_compression.h"
#include "replication/document_locks.h"
#include "replication/recent_deletes.h"
#include "replication/restore_state.h"
#include "storage/shard/change_rows.h"
#include "storage/shard/filter_change_rows.h"
#include "storage/shard/passage_writer.h"
#include "storage/shard/schema_rows.h"
#include "storage/shard/write_applier.h"
#include "storage/storage_migration.h"

namespace driftless {
namespace {

constexpr int kMinBlockTextCount = 64;

// Leaves out the digests, because a retry may come after the open spaces have changed.
uint64_t hash_content(const proto::WriteBatch& write, std::span<const uint64_t> text_hashes) {
  uint64_t hash = 0;
  for (int index = 0; index < write.mutations_size(); ++index) {
    const proto::Mutation& mutation = write.mutations(index);
    hash = hash_bytes(mutation.id(), hash + (mutation.is_delete() ? 0 : text_hashes[index]));
    hash = hash_bytes(mutation.metadata(), hash);
  }
  return hash;
}

bool matches_outcome(const proto::WriteBatch& write, uint64_t content_hash,
                     const proto::RequestOutcome& outcome) {
  return write.request_id_covers_content() || outcome.content_hash() == content_hash;
}

Result<std::optional<proto::RequestRecord>> read_request(const Tables& tables, ShardId shard,
                                                         std::string_view request_id) {
  return tables.read_message<proto::RequestRecord>(Table::kState,
                                                   Key(shard, StateRow::kRequestRecord).append(request_id));
}

Status validate_write(const proto::WriteBatch& write, const proto::ShardState& state) {
  bool has_put = false;
  for (const proto::Mutation& mutation : write.mutations()) {
    has_put |= !mutation.is_delete();
    if (!mutation.is_delete() && mutation.code_digests_size() != write.spaces_size()) {
      return make_error(ErrorCode::kInvalidArgument, "digest count mismatch: expected={}, actual={}",
                        write.spaces_size(), mutation.code_digests_size());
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

Status apply_fencing_tokens(proto::DocumentLockTable& table, const proto::WriteBatch& write) {
  if (write.has_fencing_token()) {
    DRIFTLESS_RETURN_IF_ERROR(apply_fencing_token(table, write.fencing_token()));
  }
  return write.has_outer_fencing_token() ? apply_fencing_token(table, write.outer_fencing_token()) : Status();
}

// deleted_version is zero if the passage was absent. The entries of earlier releases change nothing here,
// because they have neither records_deletes nor the owner of a token.
void record_delete(proto::DocumentLockTable& table, const proto::WriteBatch& write,
                   const proto::Mutation& mutation, Version deleted_version, Version version) {
  const std::string& id = mutation.id();
  const std::optional<PassageLocation> location = parse_passage_id(id);
  if (location && write.records_deletes()) {
    add_recent_delete(*table.mutable_recent_deletes(), id, version);
  }
  const bool is_by_filter = write.fencing_token().owner() != 0 && !write.records_id_hashes();
  if (location && location->index == 0 && (write.records_deletes() || is_by_filter) &&
      !mutation.deletes_document()) {
    const Version amended_version =
        std::min(deleted_version, find_max_possible_version(table.recent_amendments(), id));
    table.set_max_deleted_first_version(std::max(table.max_deleted_first_version(), amended_version));
  }
}

}  // namespace

EntryApplier::EntryApplier(const Tables& tables, ShardId shard, proto::ShardState& state, RowBatch& batch,
                           ChangeCache& change_cache)
    : tables_(tables),
      shard_(shard),
      reader_(tables, shard),
      state_(state),
      batch_(batch),
      change_cache_(change_cache) {}

Result<AppliedEntry> EntryApplier::apply_entry(const CommittedEntry& entry, DecodedEntry decoded) {
  DRIFTLESS_CHECK(entry.position == LogPosition{state_.applied_position()} + 1);
  proto::LogRecord& record = decoded.record;
  applied_.position = entry.position;
  DRIFTLESS_RETURN_IF_ERROR(remove_expired_request());
  switch (record.kind_case()) {
    case proto::LogRecord::kWrite:
      DRIFTLESS_RETURN_IF_ERROR(apply_write(decoded, entry.payload));
      break;
    case proto::LogRecord::kLegacyWrite:
      DRIFTLESS_RETURN_IF_ERROR(record.legacy_write().has_lock_change()
                                    ? change_document_lock(record.legacy_write().lock_change(), entry.epoch)
                                    : apply_legacy_write(decoded, entry.payload));
      break;
    case proto::LogRecord::kMigrationStep:
      DRIFTLESS_RETURN_IF_ERROR(tables_.get_migration().and_then([&](const StorageMigration* migration) {
        return migration->apply_entry({tables_, shard_, entry, decoded, state_, *this, batch_, applied_});
      }));
      break;
    case proto::LogRecord::kOpenSpace:
      if (accept_settings_revision(record.open_space().settings_revision())) {
        open_space(record.open_space());
      }
      break;
    case proto::LogRecord::kRetireSpace:
      if (accept_settings_revision(record.retire_space().settings_revision())) {
        retire_space(SpaceId{record.retire_space().space()});
      }
      break;
    case proto::LogRecord::kDigestUpdate:
      DRIFTLESS_RETURN_IF_ERROR(update_digests(record.digest_update()));
      break;
    case proto::LogRecord::kSchemaChange:
      DRIFTLESS_RETURN_IF_ERROR(apply_schema_record(tables_, shard_, record.schema_change(), state_, batch_));
      break;
    case proto::LogRecord::kFilterChange:
      DRIFTLESS_RETURN_IF_ERROR(apply_change_record(*record.mutable_filter_change()));
      break;
    case proto::LogRecord::KIND_NOT_SET:
      if (!entry.payload.empty()) {
        return make_error(ErrorCode::kInternal, "log entry {} is of a kind that this release does not know",
                          entry.position);
      }
      break;
  }
  state_.set_applied_position(to_underlying(entry.position));
  state_.set_applied_epoch(to_underlying(entry.epoch));
  batch_.put(Table::kState, Key(shard_, StateRow::kShardState), state_.SerializeAsString());
  return std::move(applied_);
}

Status EntryApplier::apply_write(DecodedEntry& decoded, std::string_view payload) {
  const Result<std::optional<Error>> admission =
      admit_write(TableChangeSource(tables_, shard_, state_), change_cache_, state_, decoded.record.write());
  DRIFTLESS_RETURN_IF_ERROR(admission);
  if (const std::optional<Error>& rejection = *admission) {
    applied_.versions = tl::unexpected(*rejection);
    return {};
  }
  WriteApplier write(tables_, shard_, state_, *this, decoded, applied_);
  DRIFTLESS_RETURN_IF_ERROR(write.apply_write());
  block_row_.mutable_versions()->Assign(write.get_text_versions().begin(), write.get_text_versions().end());
  write_texts(payload);
  return PassageWriter(tables_, shard_, state_, batch_)
      .write_changes(applied_.changes, write.get_document_marks());
}

Status EntryApplier::apply_change_record(proto::FilterChangeRecord& record) {
  Result<ChangeEffects> effects =
      apply_filter_change(TableChangeSource(tables_, shard_, state_), change_cache_, state_, record);
  DRIFTLESS_RETURN_IF_ERROR(effects);
  if (const std::optional<Error>& rejection = effects->rejection) {
    applied_.versions = tl::unexpected(*rejection);
    return {};
  }
  write_change_rows(shard_, record.change_id(), *effects, applied_.position, *this, batch_);
  applied_.changes = std::move(effects->changes);
  PassageWriter writer(tables_, shard_, state_, batch_);
  writer.write_text_rows(applied_.changes);
  return writer.write_changes(applied_.changes);
}

Status EntryApplier::apply_legacy_write(DecodedEntry& decoded, std::string_view payload) {
  const proto::WriteBatch& write = decoded.record.legacy_write();
  applied_.request_id = write.request_id();
  const uint64_t content_hash = hash_content(write, decoded.text_hashes);

  const bool may_end_restore = write.has_restore_change() && has_unfinished_restore(state_);
  Result<proto::DocumentLockTable> lock_table =
      write.has_fencing_token() || write.records_deletes() || may_end_restore ? read_lock_table()
                                                                              : proto::DocumentLockTable();
  DRIFTLESS_RETURN_IF_ERROR(lock_table);
  const std::string previous_lock_row = lock_table->SerializeAsString();
  const Status token_status = apply_fencing_tokens(*lock_table, write);

  std::optional<Error> rejection;
  const Result<std::string> result =
      apply_once(*this, write.request_id(), applied_.position, [&]() -> Result<std::string> {
        const Result<BatchFilters> filters =
            token_status.and_then([&] { return validate_write(write, state_); })
                .and_then([&] { return apply_restore_rules(write, state_); })
                .and_then([&] { return parse_batch_filters(write); });
        if (!filters) {
          rejection = filters.error();
          return tl::unexpected(*rejection);
        }
        const std::vector<uint64_t> id_hashes = list_recorded_id_hashes(write);
        DRIFTLESS_RETURN_IF_ERROR(apply_mutations(decoded, *filters, *lock_table));
        DRIFTLESS_RETURN_IF_ERROR(
            record_progress(tables_, write, id_hashes, *applied_.versions, applied_.position, *this));
        DRIFTLESS_RETURN_IF_ERROR(
            PassageWriter(tables_, shard_, state_, batch_).write_changes(applied_.changes));
        write_texts(payload);
        proto::RequestOutcome outcome;
        outcome.set_content_hash(content_hash);
        outcome.mutable_versions()->Add(applied_.versions->begin(), applied_.versions->end());
        return outcome.SerializeAsString();
      });
  // A restored proto::FilterMark has no versions, so every listed delete must be later than the restore.
  if (may_end_restore && !has_unfinished_restore(state_) && lock_table->has_recent_deletes()) {
    evict_all_deletes(*lock_table->mutable_recent_deletes());
  }
  if (const std::string lock_row = lock_table->SerializeAsString(); lock_row != previous_lock_row) {
    batch_.put(Table::kState, Key(shard_, StateRow::kDocumentLocks), lock_row);
  }
  if (rejection) {
    applied_.versions = tl::unexpected(*rejection);
    return {};
  }
  DRIFTLESS_RETURN_IF_ERROR(result);
  const auto outcome = tables_.parse_row<proto::RequestOutcome>(*result);
  DRIFTLESS_RETURN_IF_ERROR(outcome);
  if (matches_outcome(write, content_hash, *outcome)) {
    applied_.versions->assign(outcome->versions().begin(), outcome->versions().end());
  } else {
    applied_.versions =
        make_error(ErrorCode::kConflict, "the Idempotency-Key was already used for a different write");
  }
  return {};
}

Result<proto::DocumentLockTable> EntryApplier::read_lock_table() const {
  return tables_.read_message<proto::DocumentLockTable>(Table::kState, Key(shard_, StateRow::kDocumentLocks))
      .map([](std::optional<proto::DocumentLockTable> table) {
        return std::move(table).value_or(proto::DocumentLockTable());
      });
}

Status EntryApplier::change_document_lock(proto::DocumentLockChange change, Epoch epoch) {
  if (const uint64_t attempt_id = change.state_update().restore_attempt_id();
      attempt_id != 0 && attempt_id != get_active_attempt_id(state_)) {
    return {};
  }
  Result<proto::DocumentLockTable> table = read_lock_table();
  DRIFTLESS_RETURN_IF_ERROR(table);
  // During a restore, only its own lock can succeed, so that has to keep its position in the queue.
  change.set_is_abandoned(change.is_abandoned() && !has_unfinished_restore(state_));
  const auto token = apply_lock_change(*table, change, {epoch, applied_.position});
  if (token) {
    applied_.versions = std::vector<Version>{token->token(), token->min_token()};
    std::ranges::copy(token->exempt_owners(), std::back_inserter(*applied_.versions));
  }
  batch_.put(Table::kState, Key(shard_, StateRow::kDocumentLocks), table->SerializeAsString());
  return token || change.kind() == proto::DocumentLockChange::RELEASE
             ? apply_state_update(tables_, shard_, change.state_update(), applied_.position, *this, batch_)
             : Status();
}

Status EntryApplier::apply_mutations(DecodedEntry& decoded, const BatchFilters& filters,
                                     proto::DocumentLockTable& lock_table) {
  proto::WriteBatch& write = *decoded.record.mutable_legacy_write();
  const auto earlier_versions = find_earlier_versions(write);
  DRIFTLESS_RETURN_IF_ERROR(earlier_versions);
  block_row_.mutable_versions()->Resize(write.mutations_size(), 0);
  applied_.changes.reserve(write.mutations_size());
  last_changes_.reserve(write.mutations_size());
  for (int index = 0; index < write.mutations_size(); ++index) {
    if (const auto earlier = earlier_versions->find(index); earlier != earlier_versions->end()) {
      applied_.versions->push_back(earlier->second);
      continue;
    }
    proto::Mutation& mutation = *write.mutable_mutations(index);
    Result<std::optional<PassageRecord>> previous =
        find_current_record(mutation.id(), decoded.stored_versions[index]);
    DRIFTLESS_RETURN_IF_ERROR(previous);
    std::optional<CurrentPassage> current;
    if (const std::optional<PassageRecord>& record = *previous) {
      current = {record->version, record->text_hash, record->metadata, record->text_digest};
    }
    if (const auto skip_reason = find_skip_reason(mutation, filters, current)) {
      applied_.versions->push_back(*skip_reason);
      continue;
    }
    state_.set_last_version(state_.last_version() + 1);
    applied_.versions->push_back(state_.last_version());
    if (mutation.is_delete()) {
      record_delete(lock_table, write, mutation, current ? current->version : 0, state_.last_version());
    } else if (mutation.amends_document()) {
      add_recent_delete(*lock_table.mutable_recent_amendments(), mutation.id(), state_.last_version());
    }
    if (mutation.is_delete() && !*previous) {
      continue;
    }
    last_changes_[mutation.id()] = applied_.changes.size();
    PassageChange& change = applied_.changes.emplace_back(PassageChange{.previous = std::move(*previous)});
    if (mutation.is_delete()) {
      continue;
    }
    change.text = std::move(*mutation.mutable_text());
    PassageRecord& record = change.current.emplace();
    record.version = state_.last_version();
    record.id = std::move(*mutation.mutable_id());
    record.metadata = std::move(*mutation.mutable_metadata());
    record.text_hash = decoded.text_hashes[index];
    record.text_digest = decoded.text_digests[index];
    block_row_.set_versions(index, record.version);
    for (const proto::SpaceState& space : state_.open_spaces()) {
      const auto space_index = std::ranges::find(write.spaces(), space.space()) - write.spaces().begin();
      record.digests.push_back(
          {SpaceId{space.space()}, mutation.code_digests(static_cast<int>(space_index))});
    }
  }
  return {};
}

Result<absl::flat_hash_map<uint32_t, Version>> EntryApplier::find_earlier_versions(
    const proto::WriteBatch& write) {
  absl::flat_hash_map<uint32_t, Version> versions;
  for (const proto::EarlierBatch& earlier : write.earlier_batches()) {
    const auto found = find_request(earlier.request_id());
    DRIFTLESS_RETURN_IF_ERROR(found);
    const std::optional<proto::RequestRecord>& record = *found;
    if (!record || is_request_expired(*record, applied_.position)) {
      continue;
    }
    const auto outcome = tables_.parse_row<proto::RequestOutcome>(record->result());
    DRIFTLESS_RETURN_IF_ERROR(outcome);
    const int count = std::min(earlier.mutation_indexes_size(), earlier.earlier_indexes_size());
    for (int index = 0; index < count; ++index) {
      if (std::cmp_less(earlier.earlier_indexes(index), outcome->versions_size())) {
        versions.emplace(earlier.mutation_indexes(index),
                         outcome->versions(static_cast<int>(earlier.earlier_indexes(index))));
      }
    }
  }
  return versions;
}

Result<std::optional<PassageRecord>> EntryApplier::find_current_record(const std::string& id,
                                                                       Version stored_version) const {
  if (const auto last_change = last_changes_.find(id); last_change != last_changes_.end()) {
    return applied_.changes[last_change->second].current;
  }
  if (stored_version == 0) {
    return std::nullopt;
  }
  return reader_.read_record(stored_version);
}

void EntryApplier::write_texts(std::string_view payload) {
  if (std::ranges::count_if(block_row_.versions(), std::identity()) >= kMinBlockTextCount &&
      TextBlock::has_free_memory()) {
    text_block_ = std::make_shared<TextBlock>(applied_.position);
    block_row_.set_payload(payload.data(), payload.size());
    batch_.insert(Table::kState, make_text_block_key(shard_, applied_.position),
                  block_row_.SerializeAsString());
  }
  for (const auto& [previous, record, text] : applied_.changes) {
    if (record && text_block_) {
      text_block_->append_text(*record, text);
    } else if (record) {
      batch_.insert(Table::kTexts, make_version_key(shard_, record->version), encode_text_row(*record, text));
    }
  }
}

Result<std::optional<proto::RequestRecord>> EntryApplier::find_request(std::string_view request_id) {
  return read_request(tables_, shard_, request_id);
}

void EntryApplier::put_request(std::string_view request_id, const proto::RequestRecord& record) {
  batch_.put(Table::kState, Key(shard_, StateRow::kRequestRecord).append(request_id),
             record.SerializeAsString());
  batch_.put(Table::kState, Key(shard_, StateRow::kRequestId).append(record.position()), request_id);
}

// Each entry expires the request of exactly one earlier position.
Status EntryApplier::remove_expired_request() {
  if (applied_.position <= LogPosition{kRequestRetentionEntryCount + 1}) {
    return {};
  }
  const Key key =
      Key(shard_, StateRow::kRequestId).append(applied_.position - kRequestRetentionEntryCount - 1);
  rocksdb::PinnableSlice request_id;
  return tables_.read_row(Table::kState, key, request_id).map([&](bool exists) {
    if (exists) {
      batch_.remove(Table::kState, Key(shard_, StateRow::kRequestRecord).append(request_id.ToStringView()));
      batch_.remove(Table::kState, key);
    }
  });
}

bool EntryApplier::accept_settings_revision(uint64_t revision) {
  state_.set_settings_revision(std::max(state_.settings_revision(), revision));
  return revision == state_.settings_revision();
}

void EntryApplier::open_space(const proto::OpenSpace& request) {
  if (find_open_space(state_, SpaceId{request.space()}) != nullptr) {
    return;
  }
  proto::SpaceState& space = *state_.add_open_spaces();
  space.set_space(request.space());
  space.set_bundle_digest(request.bundle_digest());
  space.set_opened_after_version(state_.last_version());
  applied_.opened_space = space;
}

void EntryApplier::retire_space(SpaceId space) {
  auto& spaces = *state_.mutable_open_spaces();
  const auto retired = std::find_if(spaces.begin(), spaces.end(), [&](const proto::SpaceState& open_space) {
    return SpaceId{open_space.space()} == space;
  });
  if (retired == spaces.end() || spaces.size() == 1) {
    return;
  }
  spaces.erase(retired);
  applied_.retired_space = space;
}

Status EntryApplier::update_digests(const proto::DigestUpdate& update) {
  const SpaceId space{update.space()};
  if (find_open_space(state_, space) == nullptr || update.versions_size() != update.code_digests_size()) {
    return {};
  }
  auto records = reader_.find_records(std::span(update.versions().data(), update.versions_size()));
  DRIFTLESS_RETURN_IF_ERROR(records);
  applied_.changes.reserve(records->size());
  last_changes_.reserve(records->size());
  for (int index = 0; index < update.versions_size(); ++index) {
    std::optional<PassageRecord>& previous = (*records)[index];
    if (!previous || previous->find_digest(space) == update.code_digests(index) ||
        !last_changes_.emplace(previous->id, applied_.changes.size()).second) {
      continue;
    }
    PassageRecord current = *previous;
    const auto obsolete = std::ranges::remove_if(current.digests, [&](const LoggedDigest& digest) {
      return digest.space == space || find_open_space(state_, digest.space) == nullptr;
    });
    current.digests.erase(obsolete.begin(), obsolete.end());
    current.digests.push_back({space, update.code_digests(index)});
    const Key key = make_version_key(shard_, current.version);
    batch_.replace(Table::kRecords, key, encode_record(*previous), encode_record(current));
    applied_.changes.push_back({.previous = std::move(previous), .current = std::move(current)});
  }
  return {};
}

}  // namespace driftless
