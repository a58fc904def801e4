#include "storage/shard/table_shard_store.h"

#include <thread>

#include "common/concurrency/mutex.h"
#include "common/concurrency/parallel.h"
#include "common/concurrency/search_precedence.h"
#include "common/gradual_release.h"
#include "replication/split_state.h"
#include "storage/shard/change_tracker.h"
#include "storage/shard/document_queries.h"
#include "storage/shard/entry_applier.h"
#include "storage/shard/entry_group.h"
#include "storage/shard/record_runs.h"
#include "storage/shard/snapshot.h"
#include "storage/shard/write_applier.h"
#include "storage/storage_migration.h"
#include "storage/tables/compaction_backlog.h"
#include "storage/tables/row_cursor.h"
#include "storage/words/word_store.h"

namespace driftless {
namespace {

// Decoding this much outweighs waking a thread.
constexpr size_t kMinParallelPayloadBytes = size_t{64} << 10;
// Each batch syncs the vector files.
constexpr size_t kPurgeBatchVersionCount = 65536;
// apply waits for a pack while this many are complete but not written.
constexpr size_t kMaxPendingPackCount = 3;

// Adds the changes of previous_entry to changed_versions, whose keys point into it, and applies them all to
// next.
void update_stored_versions(const AppliedEntry& previous_entry,
                            absl::flat_hash_map<std::string_view, Version>& changed_versions,
                            DecodedEntry& next) {
  for (const auto& [previous, current, text] : previous_entry.changes) {
    changed_versions[current ? current->id : previous->id] = current ? current->version : 0;
  }
  for (int index = 0; index < next.get_write().mutations_size(); ++index) {
    if (const auto changed = changed_versions.find(next.get_write().mutations(index).id());
        changed != changed_versions.end()) {
      next.stored_versions[index] = changed->second;
    }
  }
}

class TableShardStore final : public ShardStore, private TrackedStore {
 public:
  TableShardStore(const Tables& tables, ShardId shard, proto::ShardState state)
      : tables_(tables), shard_(shard), state_(std::make_shared<proto::ShardState>(std::move(state))) {}

  Status open_files() {
    DRIFTLESS_RETURN_IF_ERROR(texts_.open_texts());
    DRIFTLESS_RETURN_IF_ERROR(words_.open_segments(*this));
    DRIFTLESS_RETURN_IF_ERROR(update_vector_files(get_state()));
    proto::ShardState state = get_state();
    state.set_has_text_digests(state.has_text_digests() ||
                               state.passage_count() == 0);  // The next entry stores it.
    if (const Result<const StorageMigration*> migration = tables_.get_migration()) {
      DRIFTLESS_RETURN_IF_ERROR((*migration)->upgrade_store(tables_, *this, get_vector_files(), state));
    }
    const MutexLock lock(state_mutex_);
    state_ = std::make_shared<proto::ShardState>(std::move(state));
    return {};
  }

  ShardId get_shard() const override { return shard_; }

  std::shared_ptr<const proto::ShardState> share_state() const override {
    const MutexLock lock(state_mutex_);
    return state_;
  }

  std::shared_ptr<const ShardView> create_view() const override { return create_store_view(pin_shard()); }

  std::unique_ptr<SnapshotReader> create_snapshot_reader() const override {
    return driftless::create_snapshot_reader(pin_shard());
  }

  std::unique_ptr<ShardCopier> create_copier(const ShardStore& child, ShardCopyOptions options) override {
    return create_shard_copier(*this, dynamic_cast<const TableShardStore&>(child), std::move(options));
  }

  ChangeCache& get_change_cache() override { return change_cache_; }

  Result<std::optional<proto::StoredPassage>> fetch_passage(Version version) const override {
    std::string row;
    DRIFTLESS_RETURN_IF_ERROR(texts_.read_row(version, row));
    if (row.empty()) {
      return std::nullopt;
    }
    return tables_.parse_row<proto::StoredPassage>(row);
  }

  Status fetch_serialized_passage(Version version, std::string& row) const override {
    return texts_.read_row(version, row);
  }

  Status fetch_intact_passage(Version version, std::string& row) const override {
    return texts_.read_intact_row(version, row);
  }

  void visit_cached_passages(std::span<const Version> versions, PassageRowVisitor visitor) const override {
    texts_.visit_cached_rows(versions, visitor);
  }

  void prefetch_passage(Version version) const override { texts_.prefetch_row(version); }

  Result<std::optional<proto::StoredPassage>> find_passage(std::string_view id) const override {
    const PinnedSnapshot snapshot(tables_, get_stripe(Table::kIds, Key(shard_).view()));
    const Result<std::optional<Version>> version =
        StoreReader(tables_, shard_, snapshot.get()).find_version(id);
    DRIFTLESS_RETURN_IF_ERROR(version);
    if (!*version) {
      return std::nullopt;
    }
    Result<std::optional<proto::StoredPassage>> passage = fetch_passage(**version);
    if (passage && !*passage) {
      return make_error(ErrorCode::kUnavailable, "version {} was purged during the read", **version);
    }
    return passage;
  }

  Result<proto::DocumentStateResponse> find_document_states(
      const proto::DocumentStateRequest& request) const override {
    return read_document_states(tables_, shard_, request, get_last_request_position());
  }

  Result<proto::DocumentPageResponse> find_document_page(const proto::DocumentPageRequest& request,
                                                         const Filter& access_filter) const override {
    return read_document_page(tables_, *this, request, access_filter);
  }

  Result<proto::PassageMetadataResponse> find_passage_metadata(
      const proto::PassageMetadataRequest& request) const override {
    return read_passage_metadata(tables_, shard_, request);
  }

  Result<proto::LineOutcomes> find_line_outcomes(std::string_view request_id) const override {
    return read_line_outcomes(tables_, shard_, request_id, get_last_request_position() + 1);
  }

  Status write_vectors(SpaceId space, std::span<const StoredVector> vectors) override {
    const std::shared_ptr<VectorFile> file = get_vector_files()[space];
    return file ? tables_.check_status(file->write_vectors(vectors)) : Status();
  }

  Result<std::vector<AppliedEntry>> apply(std::span<const CommittedEntry> entries) override {
    std::vector<AppliedEntry> applied_entries;
    applied_entries.reserve(entries.size());
    std::vector<Result<DecodedEntry>> decoded_entries = decode_entries(entries);
    // The versions that the earlier entries have changed since the lookups.
    absl::flat_hash_map<std::string_view, Version> changed_versions;
    for (size_t index = 0; index < entries.size();) {
      DRIFTLESS_RETURN_IF_ERROR(decoded_entries[index]);
      DRIFTLESS_RETURN_IF_ERROR(limit_pack_backlog());
      limit_compaction_backlog();
      proto::ShardState state = get_state();
      // A single put would otherwise write more rows of summaries and state than of its own.
      const size_t group_end =
          index + count_independent_entries(std::span(decoded_entries).subspan(index), state);
      RowBatch batch(tables_, entries[index].payload.size() * 3);
      PendingDocumentRows pending_rows;
      std::vector<std::shared_ptr<const TextBlock>> text_blocks;
      for (; index < group_end; ++index) {
        DecodedEntry& decoded = *decoded_entries[index];
        undelayed_bytes_ += entries[index].payload.size();
        if (index > 0) {
          yield_to_searches();
          update_stored_versions(applied_entries.back(), changed_versions, decoded);
        }
        EntryApplier applier(tables_, shard_, state, batch, pending_rows, change_cache_);
        Result<AppliedEntry> applied = applier.apply_entry(entries[index], std::move(decoded));
        DRIFTLESS_RETURN_IF_ERROR(applied);
        applied_entries.push_back(std::move(*applied));
        if (applier.get_text_block()) {
          text_blocks.push_back(applier.get_text_block());
        }
      }
      write_document_rows(shard_, pending_rows, batch);
      if (index > 1) {  // A single write is too short to delay a search.
        yield_to_searches();
      }
      DRIFTLESS_RETURN_IF_ERROR(
          write_entry_group(batch, std::move(state), text_blocks, applied_entries.back()));
    }
    return applied_entries;
  }

  Status purge_superseded_versions() override {
    change_cache_.expire_entries();
    for (const auto& [space, file] : get_vector_files()) {
      DRIFTLESS_RETURN_IF_ERROR(tables_.check_status(file->compact_if_fragmented()));
    }
    const MutexLock lock(purge_mutex_);
    const proto::ShardState state = get_state();
    const LogPosition end_position =
        std::exchange(next_purge_end_position_, LogPosition{state.applied_position()} + 1);
    if (end_position <= purge_begin_position_) {
      return {};
    }
    Result<std::vector<LogPosition>> positions = list_unpurged_positions(end_position);
    DRIFTLESS_RETURN_IF_ERROR(positions);
    // Rows take more disk space than their block.
    return positions->empty() && tables_.find_scarce_free_bytes() ? Status() : purge_until(end_position);
  }

  bool has_pack_to_write() const override { return texts_.has_pack_to_write(get_last_version()); }

  Status write_next_pack() override {
    const MutexLock lock(maintenance_mutex_);
    return texts_.write_next_pack(get_last_version());
  }

  Result<bool> update_tail_pack() override {
    const MutexLock lock(maintenance_mutex_);
    return texts_.update_tail_pack(get_last_version());
  }

  bool is_load_tail_pack_due() const override { return texts_.is_load_tail_pack_due(get_last_version()); }

  Result<bool> update_load_tail_pack() override {
    const MutexLock lock(maintenance_mutex_);
    return texts_.update_load_tail_pack(get_last_version());
  }

  Result<bool> schedule_pack_erasure(LogPosition position) override {
    const auto log_start =
        tables_.read_message<proto::LogStart>(Table::kState, Key(shard_, StateRow::kLogStart));
    DRIFTLESS_RETURN_IF_ERROR(log_start);
    if (LogPosition{log_start->value_or(proto::LogStart()).position()} < position) {
      return false;
    }
    MutexLock purge_lock(purge_mutex_);
    DRIFTLESS_RETURN_IF_ERROR(purge_until(position + 1));
    MutexLock lock(maintenance_mutex_);
    DRIFTLESS_RETURN_IF_ERROR(
        erase_unreferenced_vectors(tables_, shard_, get_vector_files(), get_last_version() + 1));
    DRIFTLESS_RETURN_IF_ERROR(texts_.schedule_erasure());
    lock.unlock();  // A paced build of a word segment can take long, and a load needs this lock.
    purge_lock.unlock();
    return words_.schedule_erasure().map([] { return true; });
  }

  bool has_pack_to_rewrite() const override {
    return texts_.has_pack_to_rewrite() || words_.has_segment_to_rebuild();
  }

  std::shared_ptr<const WordSegmentList> acquire_word_segments() const override {
    return words_.acquire_segments();
  }
  bool poll_word_index(bool is_node_loading) override {
    return words_.poll_due_segment(get_last_version(), is_node_loading);
  }
  Result<bool> build_word_segment() override { return words_.build_due_segment(*this); }

  Result<Version> check_texts(Version begin, size_t text_count) const override {
    return begin > get_last_version() ? 0 : texts_.check_texts(begin, text_count);
  }

  Status check_text_rows() const override {
    Result<Version> begin = texts_.get_packs()->size() * kPackVersionCount;
    do {
      begin = check_texts(*begin, kPackVersionCount);
      DRIFTLESS_RETURN_IF_ERROR(begin);
    } while (*begin != 0);
    return {};
  }

  std::vector<Version> list_damaged_texts(Version begin) const override {
    return texts_.list_damaged_texts(begin);
  }

  Status replace_texts(const TextReplacements& replacements) override {
    const MutexLock lock(maintenance_mutex_);
    return texts_.replace_texts(replacements.begin()->first / kPackVersionCount, replacements);
  }

 private:
  Version get_last_version() const {
    const MutexLock lock(state_mutex_);
    return state_->last_version();
  }

  LogPosition get_last_request_position() const {
    const std::shared_ptr<const proto::ShardState> state = share_state();
    return get_request_position(*state, LogPosition{state->applied_position()});
  }

  bool has_pack_backlog() const {
    const size_t max_pending_count = TextBlock::has_free_memory() ? kMaxPendingPackCount : 1;
    return (get_last_version() + 1) / kPackVersionCount >= texts_.get_packs()->size() + max_pending_count;
  }

  // Backpressure. Texts beyond the memory limit of the blocks become rows, whose flushes and compactions
  // delay the packs further, until RocksDB stalls all writes.
  Status limit_pack_backlog() {
    if (!has_pack_backlog()) {
      return {};
    }
    texts_.set_pack_awaited(true);
    const MutexLock lock(maintenance_mutex_);  // Waits for a pack that another thread is writing.
    Status status = has_pack_backlog() ? texts_.write_next_pack(get_last_version()) : Status();
    texts_.set_pack_awaited(false);
    return status;
  }

  void limit_compaction_backlog() {
    if (undelayed_bytes_ >= kWriteDelayIntervalBytes) {
      undelayed_bytes_ = 0;
      std::this_thread::sleep_for(compute_write_delay(measure_compaction_backlog(tables_)));
    }
  }

  VectorFiles get_vector_files() const {
    const MutexLock lock(state_mutex_);
    return vector_files_;
  }

  Status update_vector_files(const proto::ShardState& state) {
    return open_vector_files(tables_, shard_, state, get_vector_files()).map([this](VectorFiles files) {
      const MutexLock lock(state_mutex_);
      vector_files_.swap(files);
    });
  }

  void track_changes(std::weak_ptr<TrackedChanges> changes) override {
    const WriterLock lock(write_mutex_);
    trackers_.push_back(std::move(changes));
  }

  std::unique_ptr<const PinnedShard> pin_shard() const {
    return pin_shard([] {});
  }

  std::unique_ptr<const PinnedShard> pin_shard(absl::FunctionRef<void()> before_pin) const override {
    const ReaderLock lock(write_mutex_);
    before_pin();
    return std::make_unique<PinnedShard>(tables_, shard_, get_state(), texts_, get_vector_files());
  }

  // An entry that opens or retires a space is the only one of its group.
  Status write_entry_group(RowBatch& batch, proto::ShardState state,
                           std::span<const std::shared_ptr<const TextBlock>> text_blocks,
                           const AppliedEntry& last_entry) {
    batch.put(Table::kState, Key(shard_, StateRow::kShardState), state.SerializeAsString());
    const WriterLock write_lock(write_mutex_);
    for (const std::shared_ptr<const TextBlock>& block : text_blocks) {
      texts_.add_block(block);
    }
    std::erase_if(trackers_, [](const auto& tracker) { return tracker.expired(); });
    for (const std::weak_ptr<TrackedChanges>& tracker : trackers_) {
      if (const std::shared_ptr<TrackedChanges> changes = tracker.lock()) {
        changes->add_batch(tables_, batch);
      }
    }
    DRIFTLESS_RETURN_IF_ERROR(batch.write());
    if (last_entry.retired_space) {
      GradualRelease::get_instance().expect_large_release();
    }
    if (last_entry.opened_space || last_entry.retired_space) {
      DRIFTLESS_RETURN_IF_ERROR(update_vector_files(state));
    }
    const MutexLock state_lock(state_mutex_);
    state_ = std::make_shared<proto::ShardState>(std::move(state));
    return {};
  }

  // The stored versions are those before the first entry.
  std::vector<Result<DecodedEntry>> decode_entries(std::span<const CommittedEntry> entries) const {
    const auto look_up_ids = [this](DecodedEntry decoded) {
      std::vector<std::string_view> ids;
      for (const proto::Mutation& mutation : decoded.get_write().mutations()) {
        ids.emplace_back(mutation.id());
      }
      return StoreReader(tables_, shard_).find_versions(ids).map([&](std::vector<Version> versions) {
        decoded.stored_versions = std::move(versions);
        return std::move(decoded);
      });
    };
    std::vector<Result<DecodedEntry>> decoded(entries.size());
    const bool is_bulk = !entries.empty() && entries.front().payload.size() >= kMinParallelPayloadBytes;
    run_in_parallel(entries.size(), is_bulk ? 1 : entries.size() + 1, [&](size_t first, size_t count) {
      for (size_t index = first; index < first + count; ++index) {
        decoded[index] = decode_entry(tables_, entries[index].payload).and_then(look_up_ids);
      }
    });
    return decoded;
  }

  // Returns the log positions below end_position whose superseded versions await the purge.
  Result<std::vector<LogPosition>> list_unpurged_positions(LogPosition end_position) const {
    std::vector<LogPosition> positions;
    DRIFTLESS_RETURN_IF_ERROR(visit_rows({tables_, Table::kState, Key(shard_, StateRow::kSuperseded)},
                                         [&](std::string_view key, std::string_view /*value*/) {
                                           if (const LogPosition position{decode_trailing_number(key)};
                                               position < end_position) {
                                             positions.push_back(position);
                                           }
                                           return Status();
                                         }));
    return positions;
  }

  // Purges the versions that were superseded below end_position.
  Status purge_until(LogPosition end_position) EXCLUSIVE_LOCKS_REQUIRED(purge_mutex_) {
    Result<std::vector<LogPosition>> positions = list_unpurged_positions(end_position);
    DRIFTLESS_RETURN_IF_ERROR(positions);
    MutexLock lock(maintenance_mutex_);
    DRIFTLESS_RETURN_IF_ERROR(texts_.spill_blocks(end_position));
    lock.unlock();
    while (!positions->empty()) {
      DRIFTLESS_RETURN_IF_ERROR(purge_batch(*positions));
    }
    purge_begin_position_ = std::max(purge_begin_position_, end_position);
    return {};
  }

  // Purges the versions that some of the log positions superseded, and removes those positions from the list.
  Status purge_batch(std::vector<LogPosition>& positions) {
    RowBatch batch(tables_);
    std::vector<Version> versions;
    std::vector<Version> run_versions;
    for (; !positions.empty() && versions.size() < kPurgeBatchVersionCount; positions.pop_back()) {
      const Key key = Key(shard_, StateRow::kSuperseded).append(positions.back());
      const auto superseded = tables_.read_message<proto::SupersededVersions>(Table::kState, key);
      DRIFTLESS_RETURN_IF_ERROR(superseded);
      if (*superseded) {
        versions.insert(versions.end(), (*superseded)->versions().begin(), (*superseded)->versions().end());
        std::ranges::copy((*superseded)->run_versions(), std::back_inserter(run_versions));
      }
      batch.remove(Table::kState, key);
    }
    // That can take seconds, for which a load that awaits a pack must not wait.
    DRIFTLESS_RETURN_IF_ERROR(erase_vectors(tables_, get_vector_files(), versions));
    const MutexLock lock(maintenance_mutex_);
    DRIFTLESS_RETURN_IF_ERROR(texts_.purge_texts(versions, batch));
    DRIFTLESS_RETURN_IF_ERROR(purge_record_runs(tables_, shard_, std::move(run_versions), batch));
    words_.record_purged_versions(versions);
    return batch.write();
  }

  const Tables& tables_;
  const ShardId shard_;
  // Exclusive while the tables are ahead of state_.
  mutable SharedMutex write_mutex_;
  std::vector<std::weak_ptr<TrackedChanges>> trackers_ GUARDED_BY(write_mutex_);
  mutable Mutex state_mutex_;
  std::shared_ptr<const proto::ShardState> state_ GUARDED_BY(state_mutex_);
  VectorFiles vector_files_ GUARDED_BY(state_mutex_);

  ChangeCache change_cache_;
  size_t undelayed_bytes_ = 0;  // Of the entries since the last check of the compactions. Only for apply().

  Mutex purge_mutex_;  // Taken before maintenance_mutex_.
  Mutex maintenance_mutex_;
  TextStore texts_{tables_, shard_};
  WordStore words_{tables_, shard_};
  LogPosition purge_begin_position_ GUARDED_BY(purge_mutex_) = LogPosition{};
  LogPosition next_purge_end_position_ GUARDED_BY(purge_mutex_) = LogPosition{};
};

}  // namespace

Result<std::shared_ptr<ShardStore>> open_table_shard_store(const Tables& tables, ShardId shard) {
  Result<proto::ShardState> state = StoreReader(tables, shard).read_state();
  DRIFTLESS_RETURN_IF_ERROR(state);
  // A release without summaries may have installed an incomplete snapshot.
  const Result<RowSummary> ids = read_summary(tables, Table::kIds, Key(shard));
  DRIFTLESS_RETURN_IF_ERROR(ids);
  RowSummary records;
  for (Version version = 0; version <= state->last_version(); version += kGroupVersionCount) {
    const auto group = read_summary(tables, Table::kRecords, make_version_group_prefix(shard, version));
    DRIFTLESS_RETURN_IF_ERROR(group);
    records += *group;
  }
  if (ids->row_count != state->passage_count() || records.row_count != state->passage_count()) {
    return tables.report_corruption(
        fmt::format("shard {} has passage_count={}, but id_count={} and record_count={}",
                    to_underlying(shard), state->passage_count(), ids->row_count, records.row_count));
  }
  auto store = std::make_shared<TableShardStore>(tables, shard, std::move(*state));
  DRIFTLESS_RETURN_IF_ERROR(store->open_files());
  return store;
}

}  // namespace driftless
