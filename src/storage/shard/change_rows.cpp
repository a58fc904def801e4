#include "storage/shard/change_rows.h"

#include <map>

#include "replication/number_ranges.h"
#include "replication/write_condition.h"
#include "storage/shard/changed_documents.h"
#include "storage/tables/row_cursor.h"

namespace driftless {
namespace {

// The lock shard lists the changed documents in 65,536 rows, by a prefix of their digests. A row rarely
// evicts one before about 100,000 others have been added to all of them.
constexpr size_t kChangedDocumentsPrefixBytes = 2;

Key make_changed_documents_key(ShardId shard, std::string_view id_digest) {
  return Key(shard, StateRow::kChangedDocuments).append(id_digest.substr(0, kChangedDocumentsPrefixBytes));
}

// Calls get_output for the message to parse the row into, if the row exists.
template <typename Message>
Status read_state_row(const Tables& tables, const Key& key, const rocksdb::Snapshot* snapshot,
                      absl::FunctionRef<Message*()> get_output) {
  return tables.read_message<Message>(Table::kState, key, snapshot).map([&](std::optional<Message> row) {
    if (row) {
      *get_output() = std::move(*row);
    }
  });
}

// The same for the result of a request record.
template <typename Message>
Status read_request_result(const Tables& tables, ShardId shard, std::string_view request_id,
                           const rocksdb::Snapshot* snapshot, absl::FunctionRef<Message*()> get_output) {
  if (request_id.empty()) {
    return {};
  }
  const auto row = tables.read_message<proto::RequestRecord>(
      Table::kState, Key(shard, StateRow::kRequestRecord).append(request_id), snapshot);
  return row.and_then([&](const std::optional<proto::RequestRecord>& record) {
    return !record ? Status() : tables.parse_row<Message>(record->result()).map([&](Message result) {
      *get_output() = std::move(result);
    });
  });
}

Status visit_unfinished_digests(const Tables& tables, ShardId shard, const rocksdb::Snapshot* snapshot,
                                absl::FunctionRef<void(std::string_view id_digest)> visit_digest) {
  const Key prefix(shard, StateRow::kUnfinishedDocument);
  KeyScanner scanner(tables, Table::kState, snapshot);
  return scanner.visit_keys(prefix, prefix.get_prefix_end(), [&](std::string_view key) {
    visit_digest(key.substr(prefix.view().size()));
    return true;
  });
}

Status add_changed_documents(const Tables& tables, ShardId shard, const proto::ChangeStateUpdate& update,
                             LogPosition position, RowBatch& batch) {
  // A read does not see the batch, so each row is read and written once.
  std::map<std::string_view, std::vector<std::string_view>> digests_by_prefix;
  for (const std::string_view id_digest : update.changed_id_digests()) {
    digests_by_prefix[id_digest.substr(0, kChangedDocumentsPrefixBytes)].push_back(id_digest);
  }
  for (const auto& [prefix, id_digests] : digests_by_prefix) {
    const Key key = make_changed_documents_key(shard, prefix);
    proto::ChangedDocuments row;
    DRIFTLESS_RETURN_IF_ERROR(
        read_state_row<proto::ChangedDocuments>(tables, key, nullptr, [&] { return &row; }));
    for (const std::string_view id_digest : id_digests) {
      add_document_change(row, id_digest, position, update.request_hash());
    }
    batch.put(Table::kState, key, row.SerializeAsString());
  }
  return {};
}

}  // namespace

Result<proto::ChangeState> read_change_rows(const Tables& tables, ShardId shard,
                                            const proto::ChangeStateRequest& request,
                                            const rocksdb::Snapshot* snapshot) {
  const Result<proto::ShardState> shard_state = StoreReader(tables, shard, snapshot).read_state();
  DRIFTLESS_RETURN_IF_ERROR(shard_state);
  proto::ChangeState state;
  state.set_last_version(shard_state->last_version());
  state.set_applied_position(shard_state->applied_position());
  state.set_restore_id(shard_state->restore().restore_id());
  std::vector<std::string> id_digests(request.id_digests().begin(), request.id_digests().end());
  if (request.includes_all_unfinished_documents()) {
    DRIFTLESS_RETURN_IF_ERROR(visit_unfinished_digests(
        tables, shard, snapshot, [&](std::string_view id_digest) { id_digests.emplace_back(id_digest); }));
  }
  for (const std::string& id_digest : id_digests) {
    DRIFTLESS_RETURN_IF_ERROR(read_state_row<proto::UnfinishedDocument>(
        tables, Key(shard, StateRow::kUnfinishedDocument).append(id_digest), snapshot,
        [&] { return state.add_unfinished_documents(); }));
    if (request.changed_after_position() != 0) {
      proto::ChangedDocuments row;
      DRIFTLESS_RETURN_IF_ERROR(read_state_row<proto::ChangedDocuments>(
          tables, make_changed_documents_key(shard, id_digest), snapshot, [&] { return &row; }));
      if (is_possibly_changed(row, id_digest, LogPosition{request.changed_after_position()},
                              request.ignored_request_hash())) {
        state.add_changed_id_digests(id_digest);
      }
    }
  }
  DRIFTLESS_RETURN_IF_ERROR(read_request_result<proto::ChangeRecord>(
      tables, shard, request.change_id(), snapshot, [&] { return state.mutable_record(); }));
  DRIFTLESS_RETURN_IF_ERROR(read_request_result<proto::ChangeProgress>(
      tables, shard, request.progress_id(), snapshot, [&] { return state.mutable_progress(); }));
  if (request.includes_lock_table()) {
    DRIFTLESS_RETURN_IF_ERROR(read_state_row<proto::DocumentLockTable>(
        tables, Key(shard, StateRow::kDocumentLocks), snapshot, [&] { return state.mutable_lock_table(); }));
  }
  return state;
}

Status apply_state_update(const Tables& tables, ShardId shard, const proto::ChangeStateUpdate& update,
                          LogPosition position, RequestStore& requests, RowBatch& batch) {
  if (update.restore_attempt_id() != 0) {
    DRIFTLESS_RETURN_IF_ERROR(
        visit_unfinished_digests(tables, shard, nullptr, [&](std::string_view id_digest) {
          batch.remove(Table::kState, Key(shard, StateRow::kUnfinishedDocument).append(id_digest));
        }));
  }
  for (const proto::UnfinishedDocument& document : update.unfinished_documents()) {
    batch.put(Table::kState, Key(shard, StateRow::kUnfinishedDocument).append(document.id_digest()),
              document.SerializeAsString());
  }
  for (const proto::UnfinishedDocument& document : update.finished_documents()) {
    const Key key = Key(shard, StateRow::kUnfinishedDocument).append(document.id_digest());
    proto::UnfinishedDocument stored;
    DRIFTLESS_RETURN_IF_ERROR(
        read_state_row<proto::UnfinishedDocument>(tables, key, nullptr, [&] { return &stored; }));
    if (stored.change_id() == document.change_id() &&
        stored.filter_change_id() == document.filter_change_id()) {
      batch.remove(Table::kState, key);
    }
  }
  DRIFTLESS_RETURN_IF_ERROR(add_changed_documents(tables, shard, update, position, batch));
  if (update.change_id().empty()) {
    return {};
  }
  return requests.find_request(update.change_id())
      .map([&](const std::optional<proto::RequestRecord>& previous) {
        proto::RequestRecord record;
        record.set_position(previous ? previous->position() : to_underlying(position));
        record.set_result(update.record().SerializeAsString());
        requests.put_request(update.change_id(), record);
      });
}

std::vector<uint64_t> list_recorded_id_hashes(const proto::WriteBatch& write) {
  std::vector<uint64_t> id_hashes;
  for (int index = 0; write.records_id_hashes() && index < write.mutations_size(); ++index) {
    id_hashes.push_back(hash_identifier(write.mutations(index).id()));
  }
  return id_hashes;
}

Status record_progress(const Tables& tables, const proto::WriteBatch& write,
                       std::span<const uint64_t> id_hashes, std::span<const Version> versions,
                       LogPosition position, RequestStore& requests) {
  if (write.progress_id().empty()) {
    return {};
  }
  Result<std::optional<proto::RequestRecord>> found = requests.find_request(write.progress_id());
  DRIFTLESS_RETURN_IF_ERROR(found);
  std::optional<proto::RequestRecord>& record = *found;
  if (!record) {
    // A position expires one record, and a batch with a request ID has its own.
    if (!write.request_id().empty()) {
      return {};
    }
    proto::ChangeProgress initial;
    initial.set_lock_owner(write.fencing_token().owner());
    record.emplace().set_position(to_underlying(position));
    record->set_result(initial.SerializeAsString());
  }
  Result<proto::ChangeProgress> progress = tables.parse_row<proto::ChangeProgress>(record->result());
  DRIFTLESS_RETURN_IF_ERROR(progress);
  for (size_t index = 0; index < versions.size(); ++index) {
    if (!is_skip_reason(versions[index])) {
      progress->set_applied_count(progress->applied_count() + 1);
      if (!id_hashes.empty()) {
        progress->add_id_hashes(id_hashes[index]);
        add_number(*progress->mutable_versions(), versions[index]);
      }
    }
  }
  record->set_result(progress->SerializeAsString());
  requests.put_request(write.progress_id(), *record);
  return {};
}

}  // namespace driftless
