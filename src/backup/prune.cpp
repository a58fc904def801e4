#include "backup/prune.h"

#include <algorithm>
#include <set>

#include "backup/packs/pack_reader.h"
#include "common/concurrency/mutex.h"

namespace driftless {
namespace {

constexpr size_t kDeletionBatchSize = 4096;

using Names = std::vector<std::string>;

class Prune {
 public:
  Prune(ObjectStore& store, const std::function<bool()>& should_stop)
      : store_(store), should_stop_(should_stop) {}

  Result<PruneResult> run(const RetentionPolicy& policy) {
    const Result<Names> unstarted_ids =
        list_unstarted_ids(store_, {kDataPrefix, kIndexPrefix, kManifestPrefix});
    DRIFTLESS_RETURN_IF_ERROR(unstarted_ids);
    const Result<std::vector<BackupEntry>> entries = list_backups(store_);
    DRIFTLESS_RETURN_IF_ERROR(entries);
    DRIFTLESS_RETURN_IF_ERROR(select_retained_ids(*unstarted_ids, *entries, policy));
    const std::vector<const BackupEntry*> expired = select_expired_backups(*entries, policy);
    DRIFTLESS_RETURN_IF_ERROR(check_kept_backups(*entries, expired));
    if (!result_.blocking_id.empty()) {
      return std::move(result_);
    }
    // Without a template, as in 0.3.0, an abort needs free space, so the other backups make room first.
    for (const bool is_unfinished : {false, true}) {
      const size_t removed_count = result_.removed_ids.size();
      for (const BackupEntry* entry : expired) {
        if ((entry->stage == BackupStage::kUnfinished) == is_unfinished) {
          DRIFTLESS_RETURN_IF_ERROR(remove_backup(*entry, /*is_latest=*/entry == &entries->back()));
        }
      }
      if (!is_unfinished || result_.removed_ids.size() != removed_count) {
        DRIFTLESS_RETURN_IF_ERROR(delete_objects_of_removed_backups());
      }
    }
    DRIFTLESS_RETURN_IF_ERROR(delete_unreferenced_data());
    std::ranges::sort(result_.removed_ids);
    return std::move(result_);
  }

 private:
  // A missing start object does not prove a removal, so the policy also decides about a manifest without one.
  Status select_retained_ids(const Names& unstarted_ids, std::vector<BackupEntry> entries,
                             const RetentionPolicy& policy) {
    for (const std::string& id : unstarted_ids) {
      Result<BackupEntry> entry = read_backup_entry(store_, id);
      DRIFTLESS_RETURN_IF_ERROR(entry);
      if (entry->stage != BackupStage::kUnfinished) {
        retained_ids_.insert(id);
        entries.push_back(std::move(*entry));
      }
    }
    std::ranges::sort(entries, {}, &BackupEntry::id);
    for (const BackupEntry* entry : select_expired_backups(entries, policy)) {
      retained_ids_.erase(entry->id);
    }
    return {};
  }

  // Sets blocking_id if another prune has removed one of them.
  Status check_kept_backups(std::span<const BackupEntry> entries,
                            std::span<const BackupEntry* const> expired) {
    bool is_latest = true;
    for (auto entry = entries.rbegin(); !expired.empty() && entry != entries.rend(); ++entry) {
      if (entry->stage != BackupStage::kComplete || std::ranges::binary_search(expired, &*entry)) {
        continue;
      }
      const Status status = check_backup_objects(entry->manifest, std::exchange(is_latest, false));
      if (status) {
        continue;
      }
      const Result<Names> ids = list_backup_ids(store_);
      DRIFTLESS_RETURN_IF_ERROR(ids);
      if (!std::ranges::binary_search(*ids, entry->id)) {
        result_.blocking_id = entry->id;
        return {};
      }
      return make_error(
          status.error().code == ErrorCode::kCorruption ? ErrorCode::kConflict : status.error().code,
          "no backup is removed, because the backup {}, which would stay, cannot be read: {}. Take a new "
          "backup, "
          "and then keep only backups after that one",
          entry->id, status.error().message);
    }
    return {};
  }

  // Reads the indexes, and with reads_data also the model and the directories of the packs.
  Status check_backup_objects(const proto::BackupManifestObject& manifest, bool reads_data) {
    if (reads_data) {
      DRIFTLESS_RETURN_IF_ERROR(read_backup_model(store_, manifest));
    }
    return store_.run_tasks(manifest.shards_size(), [&](size_t position) -> Status {
      const auto index = read_shard_index(store_, manifest.shards(static_cast<int>(position)).index_name());
      DRIFTLESS_RETURN_IF_ERROR(index);
      for (int pack = 0; reads_data && pack < index->packs_size(); ++pack) {
        DRIFTLESS_RETURN_IF_ERROR(open_pack(store_, index->packs(pack)));
      }
      return {};
    });
  }

  Status remove_backup(const BackupEntry& entry, bool is_latest) {
    if (entry.stage == BackupStage::kUnfinished) {
      const Result<BackupEntry> decided = decide_backup(store_, entry.id, make_aborting_manifest());
      // The backup has finished after all, or another prune has removed it.
      if (decided ? decided->stage != BackupStage::kAborted : decided.error().code == ErrorCode::kNotFound) {
        return {};
      }
      DRIFTLESS_RETURN_IF_ERROR(decided);
    }
    if (!is_latest || entry.stage == BackupStage::kUnfinished) {
      result_.removed_ids.push_back(entry.id);
    }
    // The latest start object stays, as list_unstarted_ids requires.
    if (is_latest) {
      aborted_latest_id_ = entry.id;
      return {};
    }
    return store_.delete_object(kStartPrefix + entry.id);
  }

  Status delete_objects_of_removed_backups() {
    // The indexes come first, because they hold the keys of deleted passages.
    for (const std::string_view prefix : {kIndexPrefix, kManifestPrefix, kStartPrefix}) {
      // An object is written after its backup's start object, so the objects are listed first.
      const Result<Names> names = store_.list_objects(std::string(prefix));
      DRIFTLESS_RETURN_IF_ERROR(names);
      const Result<Names> ids = list_backup_ids(store_);
      DRIFTLESS_RETURN_IF_ERROR(ids);
      // The temporary file of a start object precedes that object.
      DRIFTLESS_RETURN_IF_ERROR(delete_objects(*names, [&](const std::string&, const std::string& owner) {
        return (prefix == kIndexPrefix && owner == aborted_latest_id_) ||
               (!ids->empty() && owner < ids->back() && !std::ranges::binary_search(*ids, owner) &&
                !retained_ids_.contains(owner));
      }));
    }
    return {};
  }

  // Whether an unfinished backup can refer only to its own data, and to that of a complete one among entries.
  Result<bool> has_known_base(const std::string& backup_id, const std::vector<BackupEntry>& entries) {
    const Result<proto::BackupStart> start = read_backup_start(store_, backup_id);
    if (!start) {
      const ErrorCode code = start.error().code;
      return code == ErrorCode::kNotFound || code == ErrorCode::kCorruption ? Result<bool>(false)
                                                                            : tl::unexpected(start.error());
    }
    const auto base = std::ranges::find(entries, start->base_id(), &BackupEntry::id);
    return start->has_base_id() &&
           (start->base_id().empty() || (base != entries.end() && base->stage == BackupStage::kComplete));
  }

  // A backup that begins later reuses only what the present backups refer to.
  Status delete_unreferenced_data() {
    if (!retained_ids_.empty()) {
      result_.blocking_id = *retained_ids_.rbegin();
      return {};
    }
    const Result<Names> names = store_.list_objects(kDataPrefix);
    DRIFTLESS_RETURN_IF_ERROR(names);
    const Result<std::vector<BackupEntry>> entries = list_backups(store_);
    DRIFTLESS_RETURN_IF_ERROR(entries);
    std::set<std::string> referenced_names;
    std::set<std::string> unfinished_ids;
    Status status;
    Names ids;
    for (const BackupEntry& entry : *entries) {
      const Result<bool> has_known_references = entry.stage == BackupStage::kUnfinished
                                                    ? has_known_base(entry.id, *entries)
                                                    : entry.stage != BackupStage::kDamaged;
      DRIFTLESS_RETURN_IF_ERROR(has_known_references);
      if (!*has_known_references) {
        result_.blocking_id = entry.id;
        return {};
      }
      ids.push_back(entry.id);
      if (entry.stage == BackupStage::kUnfinished) {
        unfinished_ids.insert(entry.id);
      }
      status = status.and_then([&] { return add_references(entry.manifest, referenced_names); });
    }
    // Another prune may have removed a backup whose successor began after the first listing.
    const Result<Names> later_ids = list_backup_ids(store_);
    DRIFTLESS_RETURN_IF_ERROR(later_ids);
    if (*later_ids != ids) {
      Names changed_ids;
      std::ranges::set_symmetric_difference(ids, *later_ids, std::back_inserter(changed_ids));
      result_.blocking_id = changed_ids.back();
      return {};
    }
    DRIFTLESS_RETURN_IF_ERROR(status);
    return delete_objects(*names, [&](const std::string& name, const std::string& owner) {
      return !ids.empty() && owner <= ids.back() && !referenced_names.contains(name) &&
             !unfinished_ids.contains(owner);
    });
  }

  Status add_references(const proto::BackupManifestObject& manifest, std::set<std::string>& names) {
    names.insert(manifest.model_name());
    Mutex mutex;
    return store_.run_tasks(manifest.shards_size(), [&](size_t position) {
      return read_shard_index(store_, manifest.shards(static_cast<int>(position)).index_name())
          .map([&](const proto::BackupShardIndex& index) {
            const MutexLock lock(mutex);
            for (const proto::PackReference& pack : index.packs()) {
              names.insert(pack.name());
            }
          });
    });
  }

  // Leaves other programs' files alone.
  template <typename Predicate>
  Status delete_objects(Names names, const Predicate& is_garbage) {
    std::erase_if(names, [&](const std::string& name) {
      const std::optional<std::string> owner = parse_object_owner(name);
      return !owner || !is_garbage(name, *owner);
    });
    for (size_t offset = 0; offset < names.size() && result_.is_finished; offset += kDeletionBatchSize) {
      const size_t count = std::min(kDeletionBatchSize, names.size() - offset);
      DRIFTLESS_RETURN_IF_ERROR(
          store_.run_tasks(count, [&](size_t index) { return store_.delete_object(names[offset + index]); }));
      result_.deleted_object_count += count;
      result_.is_finished = !should_stop_();
    }
    return {};
  }

  ObjectStore& store_;
  const std::function<bool()>& should_stop_;
  PruneResult result_;
  std::set<std::string> retained_ids_;  // Backups without a start object that the policy keeps.
  std::string aborted_latest_id_;
};

}  // namespace

Result<RetentionPolicy> make_retention_policy(std::optional<uint32_t> keep_last_count,
                                              std::optional<uint32_t> keep_day_count, int64_t time_s) {
  if (!keep_last_count && !keep_day_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a prune needs --keep-last or --keep-days, in the API keep_last or keep_days");
  }
  RetentionPolicy policy{keep_last_count.value_or(1)};
  if (keep_day_count) {
    policy.keep_since_time_s = time_s - int64_t{86400} * *keep_day_count;
  }
  return policy;
}

std::vector<const BackupEntry*> select_expired_backups(std::span<const BackupEntry> entries,
                                                       const RetentionPolicy& policy) {
  std::vector<const BackupEntry*> expired;
  std::vector<const BackupEntry*> damaged;  // Older than each backup that is kept so far.
  size_t kept_count = 0;
  for (auto entry = entries.rbegin(); entry != entries.rend(); ++entry) {
    if (entry->stage == BackupStage::kComplete &&
        (kept_count < std::max(1U, policy.keep_last_count) ||
         entry->manifest.start_time_s() >= policy.keep_since_time_s)) {
      ++kept_count;
      damaged.clear();
    } else if (kept_count != 0 || entry->stage == BackupStage::kAborted ||
               (entry->stage == BackupStage::kUnfinished && policy.aborts_unfinished_backups)) {
      (entry->stage == BackupStage::kDamaged ? damaged : expired).push_back(&*entry);
    }
  }
  expired.insert(expired.end(), damaged.begin(), damaged.end());
  std::ranges::sort(expired);
  return expired;
}

Result<PruneResult> prune_repository(ObjectStore& store, const RetentionPolicy& policy,
                                     const std::function<bool()>& should_stop) {
  return Prune(store, should_stop).run(policy);
}

}  // namespace driftless
