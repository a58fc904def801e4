#include "storage/shard/entry_applier.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "common/unknown_fields.h"
#include "replication/epoch_floors.h"
#include "replication/split_state.h"
#include "storage/shard/filter_change_rows.h"
#include "storage/shard/import_applier.h"
#include "storage/shard/passage_writer.h"
#include "storage/shard/schema_rows.h"
#include "storage/shard/write_applier.h"
#include "storage/storage_migration.h"

namespace driftless {
namespace {

constexpr int kMinBlockTextCount = 64;

// Whether a sealed shard's children would miss the record. The authoritative schema stays in its shard.
bool changes_inherited_state(const proto::LogRecord& record) {
  return record.has_write() || record.has_filter_change() || record.schema_change().has_copy();
}

}  // namespace

EntryApplier::EntryApplier(const Tables& tables, ShardId shard, proto::ShardState& state, RowBatch& batch,
                           PendingDocumentRows& pending_rows, ChangeCache& change_cache)
    : tables_(tables),
      shard_(shard),
      reader_(tables, shard),
      state_(state),
      batch_(batch),
      pending_rows_(pending_rows),
      change_cache_(change_cache) {}

Result<AppliedEntry> EntryApplier::apply_entry(const CommittedEntry& entry, DecodedEntry decoded) {
  DRIFTLESS_CHECK(entry.position == LogPosition{state_.applied_position()} + 1);
  const proto::LogRecord& record = decoded.record;
  applied_.position = entry.position;
  DRIFTLESS_RETURN_IF_ERROR(remove_expired_request());
  if (const Status status = changes_inherited_state(record) ? check_split_permits_writes(state_) : Status();
      status) {
    DRIFTLESS_RETURN_IF_ERROR(apply_record(entry, decoded));
  } else {
    applied_.versions = tl::unexpected(status.error());
  }
  state_.set_applied_position(to_underlying(entry.position));
  state_.set_applied_epoch(to_underlying(entry.epoch));
  return std::move(applied_);
}

Status EntryApplier::apply_record(const CommittedEntry& entry, DecodedEntry& decoded) {
  proto::LogRecord& record = decoded.record;
  switch (record.kind_case()) {
    case proto::LogRecord::kWrite:
      DRIFTLESS_RETURN_IF_ERROR(apply_write(decoded, entry.payload));
      break;
    case proto::LogRecord::kLegacyWrite:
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
    case proto::LogRecord::kEpochFloors:
      apply_floor_update(record.epoch_floors(), entry.position, *state_.mutable_epoch_floors());
      break;
    case proto::LogRecord::kSplitStage:
      applied_.versions =
          apply_split_stage(record.split_stage(), {entry.epoch, entry.position}, state_).map([] {
            return std::vector<Version>();
          });
      break;
    case proto::LogRecord::kShardImport:
      DRIFTLESS_RETURN_IF_ERROR(apply_import_record(record.shard_import()));
      break;
    case proto::LogRecord::KIND_NOT_SET:
      if (!entry.payload.empty()) {
        return make_error(ErrorCode::kInternal, "log entry {} is of a kind that this release does not know",
                          entry.position);
      }
      break;
  }
  return {};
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
  DRIFTLESS_RETURN_IF_ERROR(count_replaced_matches(TableChangeSource(tables_, shard_, state_), change_cache_,
                                                   state_, applied_.changes));
  block_row_.mutable_versions()->Assign(write.get_text_versions().begin(), write.get_text_versions().end());
  write_texts(payload);
  write.get_deleted_wall_rows().write_rows(batch_);
  return PassageWriter(tables_, shard_, state_, batch_)
      .write_changes(applied_.changes, decoded.record.write().separates_plain_passages(),
                     write.get_document_marks(), &pending_rows_);
}

Status EntryApplier::apply_change_record(proto::FilterChangeRecord& record) {
  Result<ChangeEffects> effects =
      apply_filter_change(TableChangeSource(tables_, shard_, state_), change_cache_, state_, record);
  DRIFTLESS_RETURN_IF_ERROR(effects);
  if (const std::optional<Error>& rejection = effects->rejection) {
    applied_.versions = tl::unexpected(*rejection);
    return {};
  }
  write_change_rows(shard_, record.change_id(), *effects, get_request_position(state_, applied_.position),
                    *this, batch_);
  applied_.changes = std::move(effects->changes);
  const bool tracks_deletions = !effects->wall_fields || !effects->wall_fields->empty();
  DeletedWallRows rows(tables_, shard_, std::move(effects->wall_fields));
  if (tracks_deletions) {
    for (const auto& [previous, current, text] : applied_.changes) {
      DRIFTLESS_RETURN_IF_ERROR(current ? Status() : rows.record_deletion(previous->id, previous->metadata));
    }
  } else {
    DRIFTLESS_RETURN_IF_ERROR(rows.record_untracked_deletions(applied_.changes));
  }
  rows.write_rows(batch_);
  write_changed_texts();
  const proto::FilterChangeStep& step = record.has_start() ? record.start().first_step() : record.step();
  return PassageWriter(tables_, shard_, state_, batch_)
      .write_changes(applied_.changes, step.separates_plain_passages());
}

Status EntryApplier::apply_import_record(std::string_view payload) {
  Result<proto::ShardImport> import = tables_.parse_row<proto::ShardImport>(payload);
  DRIFTLESS_RETURN_IF_ERROR(import);
  DRIFTLESS_RETURN_IF_ERROR(check_fields_known(*import));
  if (const Status status = check_import(*import, state_); !status) {
    applied_.versions = tl::unexpected(status.error());
    return {};
  }
  return apply_import(tables_, shard_, std::move(*import), state_, batch_, applied_).map([this] {
    write_changed_texts();
  });
}

// A text block is stored as the write that would have put its passages.
void EntryApplier::write_changed_texts() {
  proto::LogRecord puts;
  for (const auto& [previous, current, text] : applied_.changes) {
    if (current) {
      proto::Mutation& put = *puts.mutable_write()->add_mutations();
      put.set_id(current->id);
      put.set_metadata(current->metadata);
      put.set_text(text);
      block_row_.add_versions(current->version);
    }
  }
  write_texts(puts.SerializeAsString());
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
  return tables_.read_message<proto::RequestRecord>(Table::kState,
                                                    Key(shard_, StateRow::kRequestRecord).append(request_id));
}

void EntryApplier::put_request(std::string_view request_id, const proto::RequestRecord& record) {
  batch_.put(Table::kState, Key(shard_, StateRow::kRequestRecord).append(request_id),
             record.SerializeAsString());
  batch_.put(Table::kState, Key(shard_, StateRow::kRequestId).append(record.position()), request_id);
}

// Each entry expires the request of exactly one earlier position.
Status EntryApplier::remove_expired_request() {
  const LogPosition position = get_request_position(state_, applied_.position);
  // During a split, the position of the parent's seal counts for both it and its children.
  if (position <= LogPosition{kRequestRetentionEntryCount + 1} || !check_split_permits_writes(state_)) {
    return {};
  }
  const Key key = Key(shard_, StateRow::kRequestId).append(position - kRequestRetentionEntryCount - 1);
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
  absl::flat_hash_set<Version> updated_versions;
  for (int index = 0; index < update.versions_size(); ++index) {
    std::optional<PassageRecord>& previous = (*records)[index];
    if (!previous || previous->find_digest(space) == update.code_digests(index) ||
        !updated_versions.insert(previous->version).second) {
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
