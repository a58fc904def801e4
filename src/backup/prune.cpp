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
    const Result<std::vector<BackupEntry>> entries = list_backups(store_);
    DRIFTLESS_RETURN_IF_ERROR(entries);
    for (const BackupEntry* entry : select_expired_backups(*entries, policy)) {
      DRIFTLESS_RETURN_IF_ERROR(remove_backup(*entry));
    }
    // The indexes come first, because they hold the keys of deleted passages.
    for (const char* prefix : {kIndexPrefix, kManifestPrefix, kStartPrefix}) {
      DRIFTLESS_RETURN_IF_ERROR(delete_objects_of_removed_backups(prefix));
    }
    DRIFTLESS_RETURN_IF_ERROR(delete_unreferenced_data());
    return std::move(result_);
  }

 private:
  Status remove_backup(const BackupEntry& entry) {
    if (entry.stage == BackupStage::kUnfinished) {
      proto::BackupManifestObject abortion;
      abortion.set_is_aborted(true);
      const Result<BackupEntry> decided = decide_backup(store_, entry.id, abortion);
      // The backup has finished after all, or another prune has removed it.
      if (decided ? decided->stage != BackupStage::kAborted : decided.error().code == ErrorCode::kNotFound) {
        return {};
      }
      DRIFTLESS_RETURN_IF_ERROR(decided);
    }
    result_.removed_ids.push_back(entry.id);
    return store_.delete_object(kStartPrefix + entry.id);
  }

  // An object is written after its backup's start object, so the objects are listed first.
  Status delete_objects_of_removed_backups(const char* prefix) {
    Result<Names> names = store_.list_objects(prefix);
    DRIFTLESS_RETURN_IF_ERROR(names);
    const Result<Names> ids = list_backup_ids(store_);
    DRIFTLESS_RETURN_IF_ERROR(ids);
    return delete_objects(*names, [&](const std::string& name, const std::string& owner) {
      // The temporary file of a start object precedes that object.
      const bool may_be_starting = name.starts_with(kStartPrefix) && (ids->empty() || owner > ids->back());
      return !may_be_starting && !std::ranges::binary_search(*ids, owner);
    });
  }

  // A backup that begins later reuses only what the present backups refer to.
  Status delete_unreferenced_data() {
    const Result<Names> names = store_.list_objects(kDataPrefix);
    DRIFTLESS_RETURN_IF_ERROR(names);
    const Result<std::vector<BackupEntry>> entries = list_backups(store_);
    DRIFTLESS_RETURN_IF_ERROR(entries);
    std::set<std::string> referenced_names;
    Status status;
    Names ids;
    for (const BackupEntry& entry : *entries) {
      if (entry.stage != BackupStage::kComplete) {
        result_.blocking_id = entry.id;
        return {};
      }
      ids.push_back(entry.id);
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
    return delete_objects(*names, [&](const std::string& name, const std::string& /*owner*/) {
      return !referenced_names.contains(name);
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
    } else if (kept_count != 0 || entry->stage == BackupStage::kAborted) {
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
