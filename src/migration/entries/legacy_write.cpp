#include "migration/entries/legacy_write.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "migration/entries/document_locks.h"
#include "migration/entries/legacy_rows.h"
#include "migration/entries/write_condition.h"
#include "replication/deduplication.h"
#include "replication/restore_state.h"
#include "storage/shard/decoded_entry.h"
#include "storage/shard/passage_writer.h"

namespace driftless::legacy {
namespace {

using proto::legacy::DocumentLockChange;
using proto::legacy::DocumentLockTable;
using proto::legacy::RequestOutcome;
using proto::legacy::UnfinishedDocument;
using proto::legacy::WriteBatch;

// No client waits for the outcome of such an entry, so a rejection is not reported.
class LegacyWriteApplier {
 public:
  LegacyWriteApplier(const EntryContext& context, const WriteBatch& write)
      : context_(context), write_(write), contents_(*context.decoded.record.mutable_legacy_write()) {}

  Status apply_write() {
    const Key key(context_.shard, StateRow::kDocumentLocks);
    auto stored = context_.tables.read_message<DocumentLockTable>(Table::kState, key);
    DRIFTLESS_RETURN_IF_ERROR(stored);
    DocumentLockTable locks = std::move(*stored).value_or(DocumentLockTable());
    const std::string previous_row = locks.SerializeAsString();
    DRIFTLESS_RETURN_IF_ERROR(write_.has_lock_change() ? change_lock(locks) : apply_batch(locks));
    if (const std::string row = locks.SerializeAsString(); row != previous_row) {
      context_.batch.put(Table::kState, key, row);
    }
    return {};
  }

 private:
  Status change_lock(DocumentLockTable& locks) {
    DocumentLockChange change = write_.lock_change();
    if (const uint64_t attempt_id = change.state_update().restore_attempt_id();
        attempt_id != 0 && attempt_id != get_active_attempt_id(context_.state)) {
      return {};
    }
    change.set_is_abandoned(change.is_abandoned() && !has_unfinished_restore(context_.state));
    const bool is_held = apply_lock_change(locks, change, {context_.entry.epoch, context_.entry.position});
    return is_held || change.kind() == DocumentLockChange::RELEASE ? apply_state_update(change.state_update())
                                                                   : Status();
  }

  Status apply_state_update(const proto::legacy::ChangeStateUpdate& update) {
    const auto make_key = [&](const UnfinishedDocument& document) {
      return std::move(Key(context_.shard, StateRow::kUnfinishedDocument).append(document.id_digest()));
    };
    if (update.restore_attempt_id() != 0) {
      DRIFTLESS_RETURN_IF_ERROR(remove_state_rows(context_, StateRow::kUnfinishedDocument));
    }
    for (const UnfinishedDocument& document : update.unfinished_documents()) {
      context_.batch.put(Table::kState, make_key(document), document.SerializeAsString());
    }
    for (const UnfinishedDocument& document : update.finished_documents()) {
      auto row = context_.tables.read_message<UnfinishedDocument>(Table::kState, make_key(document));
      DRIFTLESS_RETURN_IF_ERROR(row);
      if (const UnfinishedDocument stored = std::move(*row).value_or(UnfinishedDocument());
          stored.change_id() == document.change_id() &&
          stored.filter_change_id() == document.filter_change_id()) {
        context_.batch.remove(Table::kState, make_key(document));
      }
    }
    if (update.change_id().empty()) {
      return {};
    }
    return context_.requests.find_request(update.change_id())
        .map([&](const std::optional<proto::RequestRecord>& previous) {
          put_request(update.change_id(),
                      previous ? LogPosition{previous->position()} : context_.entry.position,
                      update.record());
        });
  }

  Status apply_batch(DocumentLockTable& locks) {
    // The tokens of a duplicate revoke earlier ones too.
    const bool has_valid_tokens =
        (!write_.has_fencing_token() || apply_fencing_token(locks, write_.fencing_token())) &&
        (!write_.has_outer_fencing_token() || apply_fencing_token(locks, write_.outer_fencing_token()));
    const auto duplicate = find_request(write_.request_id());
    DRIFTLESS_RETURN_IF_ERROR(duplicate);
    if (*duplicate || !has_valid_tokens || !has_all_digests() ||
        !apply_restore_rules(contents_, context_.state)) {
      return {};
    }
    const Result<BatchFilters> filters = parse_batch_filters(write_);
    if (!filters) {
      return {};
    }
    const auto earlier_versions = find_earlier_versions();
    DRIFTLESS_RETURN_IF_ERROR(earlier_versions);
    RequestOutcome outcome;
    for (int index = 0; index < write_.mutations_size(); ++index) {
      const auto earlier = earlier_versions->find(index);
      const Result<Version> version =
          earlier != earlier_versions->end() ? earlier->second : apply_mutation(index, *filters);
      DRIFTLESS_RETURN_IF_ERROR(version);
      outcome.add_versions(*version);
    }
    if (!write_.request_id().empty()) {
      put_request(write_.request_id(), context_.entry.position, outcome.SerializeAsString());
    }
    // Without the rows of documents, which a replica that has applied the entry before the upgrade lacks.
    PassageWriter writer(context_.tables, context_.shard, context_.state, context_.batch);
    writer.write_passage_rows(context_.applied.changes);
    writer.write_text_rows(context_.applied.changes);
    return {};
  }

  bool has_all_digests() const {
    const auto& open_spaces = context_.state.open_spaces();
    const bool has_all_spaces =
        !open_spaces.empty() && std::ranges::all_of(open_spaces, [&](const proto::SpaceState& space) {
          return std::ranges::count(write_.spaces(), space.space()) != 0;
        });
    return std::ranges::all_of(write_.mutations(), [&](const proto::legacy::Mutation& mutation) {
      return mutation.is_delete() || (has_all_spaces && mutation.code_digests_size() == write_.spaces_size());
    });
  }

  // Returns the mutation's version, or why it is skipped.
  Result<Version> apply_mutation(int index, const BatchFilters& filters) {
    const proto::legacy::Mutation& mutation = write_.mutations(index);
    proto::Mutation& content = *contents_.mutable_mutations(index);
    std::vector<PassageChange>& changes = context_.applied.changes;
    Result<std::optional<PassageRecord>> previous = std::nullopt;
    if (const auto last = last_changes_.find(mutation.id()); last != last_changes_.end()) {
      previous = changes[last->second].current;
    } else {
      previous = StoreReader(context_.tables, context_.shard).find_record(mutation.id());
    }
    DRIFTLESS_RETURN_IF_ERROR(previous);
    if (const auto skip_reason = find_skip_reason(mutation, content.metadata(), filters, *previous)) {
      return *skip_reason;
    }
    const Version version = context_.state.last_version() + 1;
    context_.state.set_last_version(version);
    if (mutation.is_delete() && !*previous) {
      return version;
    }
    last_changes_[mutation.id()] = changes.size();
    PassageChange& change = changes.emplace_back(PassageChange{.previous = std::move(*previous)});
    if (mutation.is_delete()) {
      return version;
    }
    change.text = std::move(*content.mutable_text());
    PassageRecord& record = change.current.emplace();
    record.version = version;
    record.id = mutation.id();
    record.metadata = std::move(*content.mutable_metadata());
    record.text_hash = context_.decoded.text_hashes[index];
    record.text_digest = context_.decoded.text_digests[index];
    for (const proto::SpaceState& space : context_.state.open_spaces()) {
      const auto space_index = std::ranges::find(write_.spaces(), space.space()) - write_.spaces().begin();
      record.digests.push_back(
          {SpaceId{space.space()}, mutation.code_digests(static_cast<int>(space_index))});
    }
    return version;
  }

  // Returns, by mutation index, the versions that are recorded for the earlier batches.
  Result<absl::flat_hash_map<uint32_t, Version>> find_earlier_versions() const {
    absl::flat_hash_map<uint32_t, Version> versions;
    for (const proto::legacy::EarlierBatch& earlier : write_.earlier_batches()) {
      const auto record = find_request(earlier.request_id());
      DRIFTLESS_RETURN_IF_ERROR(record);
      const auto outcome = context_.tables.parse_row<RequestOutcome>(*record ? (*record)->result() : "");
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

  // Returns nothing for an expired record.
  Result<std::optional<proto::RequestRecord>> find_request(std::string_view request_id) const {
    return context_.requests.find_request(request_id).map([&](std::optional<proto::RequestRecord> record) {
      return record && is_request_expired(*record, context_.entry.position) ? std::nullopt
                                                                            : std::move(record);
    });
  }

  void put_request(std::string_view request_id, LogPosition position, std::string result) const {
    proto::RequestRecord record;
    record.set_position(to_underlying(position));
    record.set_result(std::move(result));
    context_.requests.put_request(request_id, record);
  }

  const EntryContext& context_;
  const WriteBatch& write_;
  proto::WriteBatch& contents_;  // Has the expanded texts and metadata, and the fields of a restore.
  // For each ID that this entry has changed, the index of its last change.
  absl::flat_hash_map<std::string_view, size_t> last_changes_;
};

}  // namespace

Status apply_legacy_write(const EntryContext& context) {
  return context.tables.parse_row<proto::legacy::LogRecord>(context.entry.payload)
      .and_then([&](const proto::legacy::LogRecord& record) {
        return LegacyWriteApplier(context, record.write()).apply_write();
      });
}

}  // namespace driftless::legacy
