#include <map>
#include <utility>

#include "common/hash.h"
#include "common/passages/document_id.h"
#include "replication/split_state.h"
#include "storage/shard/change_tracker.h"
#include "storage/shard/deleted_metadata.h"
#include "storage/tables/row_cursor.h"

namespace driftless {
namespace {

// What a deletion or a row costs its import besides its own bytes.
constexpr size_t kElementOverheadBytes = 64;
constexpr size_t kClearedPassageCount = 4096;

LogPoint get_applied_point(const proto::ShardState& state) {
  return {Epoch{state.applied_epoch()}, LogPosition{state.applied_position()}};
}

std::string_view strip_shard(std::string_view key) {
  return key.substr(Key(ShardId{}).view().size());
}

// The inherited rows of both shards, at the states at which their comparison began. A cursor proves that it
// has skipped no row only if it reads a whole group from one state.
struct RowComparison {
  std::unique_ptr<const PinnedShard> parent;
  std::unique_ptr<const PinnedShard> child;
  size_t next_group_index = 0;
  std::optional<RowCursor> parent_rows;
  std::optional<RowCursor> child_rows;
};

// It first compares the inherited rows, then copies the passages by ascending version, and then compares all
// records. Tracked changes keep current what it has passed.
class TableShardCopier final : public ShardCopier {
 public:
  TableShardCopier(TrackedStore& parent, const TrackedStore& child, ShardCopyOptions options)
      : parent_store_(parent), child_store_(child), options_(std::move(options)) {
    parent.track_changes(tracked_);
  }

  Result<std::optional<proto::ShardImport>> plan_import() override {
    is_caught_up_ = false;
    std::unique_ptr<const PinnedShard> parent = parent_store_.pin_shard([this] {
      pending_.deleted_versions.merge(std::exchange(tracked_->deleted_versions, {}));
      pending_.row_keys.merge(std::exchange(tracked_->row_keys, {}));
    });
    std::unique_ptr<const PinnedShard> child = child_store_.pin_shard([] {});
    const proto::SplitState& split = child->state.split();
    // An earlier primary has copied from a replica of the parent that was ahead of this one.
    if (get_applied_point(parent->state) < decode_log_point(split.source())) {
      return make_error(ErrorCode::kUnavailable, "this node's replica of the parent is behind the copy");
    }
    if (std::exchange(import_count_, split.import_count()).value_or(split.import_count()) !=
        split.import_count()) {
      return make_error(ErrorCode::kConflict, "another primary has continued the copy");
    }
    import_.Clear();
    import_.set_import_index(split.import_count());
    *import_.mutable_source() = encode_log_point(get_applied_point(parent->state));
    import_.set_version_offset(split.version_offset());
    import_.set_last_version(child->state.last_version());
    import_bytes_ = 0;
    if (!std::exchange(has_started_, true)) {
      rows_ = std::make_unique<RowComparison>();
      rows_->parent = std::move(parent);
      rows_->child = std::move(child);
    } else if (!rows_) {
      DRIFTLESS_RETURN_IF_ERROR(add_changed_rows(*parent));
      DRIFTLESS_RETURN_IF_ERROR(
          add_passages(*create_store_view(std::move(parent)), *create_store_view(std::move(child))));
    }
    if (rows_) {
      DRIFTLESS_RETURN_IF_ERROR(compare_rows());
    }
    // A child's first import sets the stage in which it can report that it has caught up.
    if (import_bytes_ == 0 && *import_count_ != 0) {
      return std::nullopt;
    }
    ++*import_count_;
    return std::move(import_);
  }

  bool is_caught_up() const override { return is_caught_up_; }

 private:
  bool is_full() const { return import_bytes_ >= options_.max_import_bytes; }

  bool covers_row(std::string_view row_key) const {
    return StateRow{row_key.front()} != StateRow::kDeletedMetadata ||
           options_.covers_hash(get_deleted_row_routing_hash(row_key.substr(1)));
  }

  bool covers_record(const PassageRecord& record) const {
    return options_.covers_hash(hash_bytes(get_routing_key(record.id)));
  }

  void add_row(std::string_view key, std::optional<std::string_view> value) {
    import_bytes_ += kElementOverheadBytes + key.size() + value.value_or("").size();
    if (value) {
      import_.add_row_keys(key.data(), key.size());
      import_.add_row_values(value->data(), value->size());
    } else {
      import_.add_deleted_row_keys(key.data(), key.size());
    }
  }

  void add_deletion(Version child_version) {
    import_bytes_ += kElementOverheadBytes;
    import_.add_deleted_versions(child_version);
  }

  Status compare_rows() {
    auto& [parent, child, next_group_index, parent_rows, child_rows] = *rows_;
    for (size_t count = 0; count < options_.max_version_count && !is_full(); ++count) {
      if (parent_rows && (parent_rows->has_row() || child_rows->has_row())) {
        compare_next_row(*parent_rows, *child_rows);
        continue;
      }
      DRIFTLESS_RETURN_IF_ERROR(parent_rows ? parent_rows->finish() : Status());
      DRIFTLESS_RETURN_IF_ERROR(child_rows ? child_rows->finish() : Status());
      if (next_group_index == kInheritedStateRows.size()) {
        rows_.reset();
        break;
      }
      const StateRow group = kInheritedStateRows[next_group_index++];
      parent_rows.emplace(parent->tables, Table::kState, Key(parent->shard, group), parent->snapshot.get());
      child_rows.emplace(child->tables, Table::kState, Key(child->shard, group), child->snapshot.get());
    }
    return {};
  }

  void compare_next_row(RowCursor& parent_rows, RowCursor& child_rows) {
    const std::string_view key = parent_rows.has_row() ? strip_shard(parent_rows.get_key()) : "";
    const std::string_view child_key = child_rows.has_row() ? strip_shard(child_rows.get_key()) : "";
    if (key.empty() || (!child_key.empty() && child_key < key)) {
      add_row(child_key, std::nullopt);
      child_rows.advance();
      return;
    }
    const bool has_copy = child_key == key;
    if (covers_row(key) && (!has_copy || child_rows.get_value() != parent_rows.get_value())) {
      add_row(key, parent_rows.get_value());
    }
    parent_rows.advance();
    if (has_copy) {
      child_rows.advance();
    }
  }

  Status add_changed_rows(const PinnedShard& parent) {
    while (!pending_.row_keys.empty() && !is_full()) {
      const std::string key = std::move(pending_.row_keys.extract(pending_.row_keys.begin()).value());
      if (covers_row(key)) {
        rocksdb::PinnableSlice value;
        const Result<bool> exists = parent.tables.read_row(Table::kState, Key(parent.shard).append(key),
                                                           value, parent.snapshot.get());
        DRIFTLESS_RETURN_IF_ERROR(exists);
        add_row(key, *exists ? std::optional(value.ToStringView()) : std::nullopt);
      }
    }
    return {};
  }

  Status add_passages(const ShardView& parent, const ShardView& child) {
    const Version last_version = parent.get_state().last_version() + import_.version_offset();
    if (import_.last_version() > last_version) {
      restart_copy();
      return {};
    }
    DRIFTLESS_RETURN_IF_ERROR(add_deletions(child));
    DRIFTLESS_RETURN_IF_ERROR(add_new_passages(parent));
    if (import_.last_version() < last_version || is_full()) {
      // The cursor advances even if all passages of a range belong to the other child.
      import_bytes_ += 1;
      return {};
    }
    if (compared_version_) {
      return compare_records(parent, child);
    }
    is_caught_up_ = true;
    return parent.get_state().split().stage() >= proto::SPLIT_SEALED ? add_inheritance(parent) : Status();
  }

  Status add_deletions(const ShardView& child) {
    auto& versions = pending_.deleted_versions;
    for (; !versions.empty() && !is_full(); versions.erase(versions.begin())) {
      if (const Version version = *versions.begin() + import_.version_offset();
          version <= import_.last_version()) {
        const Result<std::optional<PassageRecord>> record = child.find_record(version);
        DRIFTLESS_RETURN_IF_ERROR(record);
        if (*record) {
          add_deletion(version);
        }
      }
    }
    return {};
  }

  Status add_new_passages(const ShardView& parent) {
    const Version begin = import_.last_version() - import_.version_offset() + 1;
    Version end = std::min(begin + options_.max_version_count, parent.get_state().last_version() + 1);
    Status status;
    DRIFTLESS_RETURN_IF_ERROR(parent.visit_records({begin, end}, [&](PassageRecord& record) {
      if (is_full()) {
        end = record.version;
        return false;
      }
      status = covers_record(record) ? add_put(parent, record) : Status();
      return status.has_value();
    }));
    import_.set_last_version(end - 1 + import_.version_offset());
    return status;
  }

  Status add_put(const ShardView& parent, PassageRecord& record) {
    proto::WriteBatch& puts = *import_.mutable_puts();
    if (puts.spaces().empty()) {
      for (const proto::SpaceState& space : parent.get_state().open_spaces()) {
        puts.add_spaces(space.space());
      }
    }
    const std::string_view previous_id =
        puts.mutations().empty() ? "" : std::string_view(puts.mutations().rbegin()->id());
    const std::optional<PassageLocation> location = parse_passage_id(record.id);
    bool is_incomplete = false;
    if (location &&
        location->document_id == parse_passage_id(previous_id).value_or(PassageLocation()).document_id) {
      is_incomplete = puts.mutations().rbegin()->is_document_incomplete();
    } else if (location) {
      const Result<proto::DocumentRow> row = parent.find_document_row(location->document_id);
      DRIFTLESS_RETURN_IF_ERROR(row);
      is_incomplete = row->is_incomplete();
    }
    Result<std::vector<std::string>> texts = parent.read_texts({&record, 1});
    DRIFTLESS_RETURN_IF_ERROR(texts);
    proto::Mutation& put = *puts.add_mutations();
    for (const uint64_t space : puts.spaces()) {
      const std::optional<uint64_t> digest = record.find_digest(SpaceId{space});
      if (!digest) {
        return make_error(ErrorCode::kSpaceMismatch, "version {} of the parent has no digest in space {}",
                          record.version, format_space_id(SpaceId{space}));
      }
      put.add_code_digests(*digest);
    }
    import_bytes_ +=
        kElementOverheadBytes + record.id.size() + record.metadata.size() + texts->front().size();
    import_.add_put_versions(record.version + import_.version_offset());
    put.set_id(std::move(record.id));
    put.set_metadata(std::move(record.metadata));
    put.set_text(std::move(texts->front()));
    put.set_is_document_incomplete(is_incomplete);
    return {};
  }

  // Finds the passages that the parent had deleted before this copier began, and verifies the others.
  Status compare_records(const ShardView& parent, const ShardView& child) {
    const Version offset = import_.version_offset();
    const Version copied_end = child.get_state().last_version() + 1;
    const Version begin = *compared_version_;
    const Version end = std::min(begin + options_.max_version_count, copied_end);
    std::map<Version, PassageRecord> uncopied;
    DRIFTLESS_RETURN_IF_ERROR(parent.visit_records(
        {std::max(begin, offset) - offset, std::max(end, offset) - offset}, [&](PassageRecord& record) {
          if (covers_record(record)) {
            uncopied.emplace(record.version + offset, record);
          }
          return true;
        }));
    DRIFTLESS_RETURN_IF_ERROR(child.visit_records({begin, end}, [&](const PassageRecord& copy) {
      const auto original = uncopied.find(copy.version);
      if (original == uncopied.end()) {
        add_deletion(copy.version);
      } else if (const PassageRecord& record = original->second; record.id == copy.id &&
                                                                 record.metadata == copy.metadata &&
                                                                 record.text_hash == copy.text_hash) {
        uncopied.erase(original);
      }
      return true;
    }));
    compared_version_ = end < copied_end ? std::optional(end) : std::nullopt;
    if (!uncopied.empty()) {
      restart_copy();
    }
    return {};
  }

  // The parent has restarted from outdated disks, and assigns versions again, which a store cannot do. So the
  // child copies everything above its present versions, and the comparison of the records deletes those.
  void restart_copy() {
    import_.set_version_offset(import_.last_version());
    compared_version_ = 0;
    import_bytes_ += 1;
  }

  Status add_inheritance(const ShardView& parent) {
    const proto::ShardState& state = parent.get_state();
    Result<proto::SchemaState> schema = parent.read_schema();
    DRIFTLESS_RETURN_IF_ERROR(schema);
    const uint64_t request_position =
        to_underlying(get_request_position(state, LogPosition{state.split().seal().position()}));
    proto::ShardInheritance& inheritance = *import_.mutable_inheritance();
    *inheritance.mutable_seal() = state.split().seal();
    *inheritance.mutable_schema() = std::move(*schema);
    *inheritance.mutable_restore() = state.restore();
    inheritance.set_document_field_use(state.document_field_use());
    if (state.has_update_history()) {
      *inheritance.mutable_update_history() = state.update_history();
    }
    inheritance.set_source_request_position(request_position);
    inheritance.set_uncounted_request_position(
        options_.inherits_counts ? state.split().uncounted_request_position() : request_position);
    import_bytes_ += 1;
    return {};
  }

  const TrackedStore& parent_store_;
  const TrackedStore& child_store_;
  const ShardCopyOptions options_;
  const std::shared_ptr<TrackedChanges> tracked_ = std::make_shared<TrackedChanges>();
  TrackedChanges pending_;  // Up to the last pinned state of the parent.
  std::optional<uint64_t> import_count_;
  bool has_started_ = false;
  std::unique_ptr<RowComparison> rows_;  // Null before and after it.
  // The child's records below it are compared. Unset once all are.
  std::optional<Version> compared_version_ = 0;
  bool is_caught_up_ = false;
  // Of the running call. The import is worth logging unless the size is zero.
  proto::ShardImport import_;
  size_t import_bytes_ = 0;
};

}  // namespace

std::unique_ptr<ShardCopier> create_shard_copier(TrackedStore& parent, const TrackedStore& child,
                                                 ShardCopyOptions options) {
  return std::make_unique<TableShardCopier>(parent, child, std::move(options));
}

Result<proto::ShardImport> plan_clearing_import(const ShardStore& store, uint64_t& first_version) {
  proto::ShardImport import;
  DRIFTLESS_RETURN_IF_ERROR(
      store.create_view()->visit_records({first_version}, [&](const PassageRecord& record) {
        import.add_deleted_versions(record.version);
        return std::cmp_less(import.deleted_versions_size(), kClearedPassageCount);
      }));
  first_version = import.deleted_versions().empty() ? 0 : import.deleted_versions(0);
  return import;
}

}  // namespace driftless
