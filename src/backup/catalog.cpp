#include "backup/catalog.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <ranges>
#include <set>

#include "backup/packs/pack_reader.h"
#include "backup/store/stored_message.h"
#include "common/text.h"

namespace driftless {
namespace {

constexpr size_t kSequenceDigitCount = 8;
constexpr size_t kBackupIdBytes = kSequenceDigitCount + 9;

bool is_backup_id(std::string_view text) {
  return text.size() == kBackupIdBytes && text[kSequenceDigitCount] == '-' &&
         std::ranges::all_of(text.substr(0, kSequenceDigitCount), absl::ascii_isdigit) &&
         std::ranges::all_of(text.substr(kSequenceDigitCount + 1), absl::ascii_isxdigit);
}

uint32_t parse_leading_number(std::string_view text) {
  uint32_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

tl::unexpected<Error> make_unknown_backup_error(std::string_view backup_id) {
  return make_error(ErrorCode::kNotFound, "the repository has no backup \"{}\", or a prune has removed it",
                    make_printable(abbreviate_text(backup_id, 80)));
}

// A prune deletes the start object first, and a late writer may store a manifest afterwards. A manifest
// therefore counts only if the start object exists after it was read.
Result<BackupEntry> read_live_entry(ObjectStore& store, const std::string& backup_id) {
  Result<BackupEntry> entry =
      is_backup_id(backup_id) ? read_backup_entry(store, backup_id) : make_unknown_backup_error(backup_id);
  DRIFTLESS_RETURN_IF_ERROR(entry);
  const Result<std::vector<std::string>> names = store.list_objects(kStartPrefix + backup_id);
  DRIFTLESS_RETURN_IF_ERROR(names);
  return std::ranges::count(*names, kStartPrefix + backup_id) == 0 ? make_unknown_backup_error(backup_id)
                                                                   : std::move(entry);
}

// Returns the latest backup that is_accepted, or an unfinished one without an ID.
Result<BackupEntry> find_latest_backup(ObjectStore& store,
                                       absl::FunctionRef<bool(const BackupEntry&)> is_accepted) {
  const Result<std::vector<std::string>> ids = list_backup_ids(store);
  DRIFTLESS_RETURN_IF_ERROR(ids);
  for (auto id = ids->rbegin(); id != ids->rend(); ++id) {
    Result<BackupEntry> entry = read_live_entry(store, *id);
    if (entry ? is_accepted(*entry) : entry.error().code != ErrorCode::kNotFound) {
      return entry;
    }
  }
  return BackupEntry();
}

Result<BackupEntry> require_complete_backup(BackupEntry entry) {
  switch (entry.stage) {
    case BackupStage::kComplete:
      return entry;
    case BackupStage::kAborted:
      return make_unknown_backup_error(entry.id);
    case BackupStage::kDamaged:
      return make_error(ErrorCode::kCorruption, "the object {}{} is damaged", kManifestPrefix, entry.id);
    case BackupStage::kUnfinished:
      break;
  }
  return entry.id.empty() ? make_error(ErrorCode::kNotFound, "the repository has no complete backup")
                          : make_error(ErrorCode::kConflict, "the backup {} is unfinished", entry.id);
}

void add_totals(proto::BackupTotals& totals, uint64_t passage_count, uint64_t size_bytes,
                uint64_t uploaded_bytes) {
  totals.set_passage_count(totals.passage_count() + passage_count);
  totals.set_size_bytes(totals.size_bytes() + size_bytes);
  totals.set_uploaded_bytes(totals.uploaded_bytes() + uploaded_bytes);
}

Status store_model(ObjectStore& store, const std::string& backup_id, const proto::BackupManifestObject& base,
                   std::string_view model_bytes, proto::BackupManifestObject& manifest) {
  manifest.set_model_sha256(compute_sha256(model_bytes));
  const bool is_reused = base.model_sha256() == manifest.model_sha256() && read_backup_model(store, base);
  manifest.set_model_name(is_reused ? base.model_name() : generate_data_name(backup_id));
  add_totals(*manifest.mutable_totals(), 0, model_bytes.size(), is_reused ? 0 : model_bytes.size());
  return is_reused ? Status() : store.create_object(manifest.model_name(), model_bytes);
}

}  // namespace

std::optional<std::string> parse_object_owner(std::string_view name) {
  const std::string_view owner = name.substr(name.find('/') + 1, kBackupIdBytes);
  return is_backup_id(owner) && check_object_name(name) ? std::optional(std::string(owner)) : std::nullopt;
}

std::string generate_data_name(std::string_view backup_id) {
  return fmt::format("{}{}-{}", kDataPrefix, backup_id, encode_hex(generate_random_bytes(10)));
}

Result<std::vector<std::string>> list_backup_ids(ObjectStore& store) {
  return store.list_objects(kStartPrefix).map([](std::vector<std::string> names) {
    for (std::string& name : names) {
      name.erase(0, std::string_view(kStartPrefix).size());
    }
    std::erase_if(names, std::not_fn(is_backup_id));
    return names;
  });
}

Result<proto::BackupStart> read_backup_start(ObjectStore& store, const std::string& backup_id) {
  if (!is_backup_id(backup_id)) {
    return make_unknown_backup_error(backup_id);
  }
  auto start = read_stored_message<proto::BackupStart>(store, kStartPrefix + backup_id);
  return !start && start.error().code == ErrorCode::kNotFound ? make_unknown_backup_error(backup_id)
                                                              : std::move(start);
}

Result<BackupEntry> read_backup_entry(ObjectStore& store, const std::string& backup_id) {
  auto manifest = read_stored_message<proto::BackupManifestObject>(store, kManifestPrefix + backup_id);
  if (manifest) {
    return BackupEntry{backup_id, manifest->is_aborted() ? BackupStage::kAborted : BackupStage::kComplete,
                       std::move(*manifest)};
  }
  if (const ErrorCode code = manifest.error().code;
      code == ErrorCode::kNotFound || code == ErrorCode::kCorruption) {
    return BackupEntry{backup_id,
                       code == ErrorCode::kNotFound ? BackupStage::kUnfinished : BackupStage::kDamaged};
  }
  return tl::unexpected(manifest.error());
}

uint32_t get_backup_sequence_number(std::string_view backup_id) {
  return parse_leading_number(backup_id);
}

Result<std::vector<std::string>> list_unstarted_ids(ObjectStore& store,
                                                    std::initializer_list<const char*> prefixes) {
  // An object is written after its backup's start object, so the objects are listed first.
  std::set<std::string> owners;
  for (const char* prefix : prefixes) {
    const Result<std::vector<std::string>> names = store.list_objects(prefix);
    DRIFTLESS_RETURN_IF_ERROR(names);
    for (const std::string& name : *names) {
      if (std::optional<std::string> owner = parse_object_owner(name)) {
        owners.insert(std::move(*owner));
      }
    }
  }
  const Result<std::vector<std::string>> ids = list_backup_ids(store);
  DRIFTLESS_RETURN_IF_ERROR(ids);
  if (!owners.empty() && (ids->empty() || *owners.rbegin() > ids->back())) {
    return make_error(
        ErrorCode::kConflict,
        "the repository has objects of the backup {0}, but lacks {1}{0}, as an incomplete copy does",
        *owners.rbegin(), kStartPrefix);
  }
  std::vector<std::string> unstarted_ids;
  std::ranges::set_difference(owners, *ids, std::back_inserter(unstarted_ids));
  return unstarted_ids;
}

Result<std::vector<BackupEntry>> list_backups(ObjectStore& store) {
  const Result<std::vector<std::string>> ids = list_backup_ids(store);
  DRIFTLESS_RETURN_IF_ERROR(ids);
  std::vector<BackupEntry> entries;
  for (const std::string& id : *ids) {
    DRIFTLESS_RETURN_IF_ERROR(
        read_backup_entry(store, id).map([&](BackupEntry entry) { entries.push_back(std::move(entry)); }));
  }
  // See read_live_entry.
  return list_backup_ids(store).map([&](const std::vector<std::string>& later_ids) {
    std::erase_if(entries,
                  [&](const BackupEntry& entry) { return !std::ranges::binary_search(later_ids, entry.id); });
    return std::move(entries);
  });
}

Result<BackupEntry> find_complete_backup(ObjectStore& store, const std::string& backup_id) {
  // A damaged backup is an error, because an older one would silently lack writes.
  const auto has_finished = [](const BackupEntry& entry) {
    return entry.stage == BackupStage::kComplete || entry.stage == BackupStage::kDamaged;
  };
  return (backup_id.empty() ? find_latest_backup(store, has_finished) : read_live_entry(store, backup_id))
      .and_then(require_complete_backup);
}

Result<std::string> read_backup_model(ObjectStore& store, const proto::BackupManifestObject& manifest) {
  Result<std::string> bytes = store.read_object(manifest.model_name(), 0);
  if (bytes ? compute_sha256(*bytes) != manifest.model_sha256()
            : bytes.error().code == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kCorruption, "the object {}, which holds the model, is missing or damaged",
                      manifest.model_name());
  }
  return bytes;
}

Result<BackupEntry> find_base_backup(ObjectStore& store, const std::string& cluster_id) {
  return find_latest_backup(store, [&](const BackupEntry& other) {
    return other.stage == BackupStage::kComplete && other.manifest.cluster_id() == cluster_id;
  });
}

Result<std::string> begin_backup(ObjectStore& store, const proto::BackupStart& start) {
  // This backup may fill the disk, and a prune must still be able to abort it.
  DRIFTLESS_RETURN_IF_ERROR(store.create_object(std::string(kManifestPrefix) + kTemplateFileName,
                                                encode_stored_message(make_aborting_manifest())));
  const Result<std::vector<std::string>> ids = list_backup_ids(store);
  DRIFTLESS_RETURN_IF_ERROR(ids);
  std::string id = fmt::format("{:0{}}-{}", ids->empty() ? 1 : parse_leading_number(ids->back()) + 1,
                               kSequenceDigitCount, encode_hex(generate_random_bytes(4)));
  return store.create_object(kStartPrefix + id, encode_stored_message(start)).map([&] {
    return std::move(id);
  });
}

Result<BackupProgress> read_backup_progress(ObjectStore& store, const std::string& backup_id) {
  Result<proto::BackupStart> start = read_backup_start(store, backup_id);
  DRIFTLESS_RETURN_IF_ERROR(start);
  BackupProgress progress{.start = std::move(*start)};
  Result<BackupEntry> entry = read_live_entry(store, backup_id);
  DRIFTLESS_RETURN_IF_ERROR(entry);
  if (entry->stage != BackupStage::kUnfinished) {
    return require_complete_backup(std::move(*entry)).map([&](BackupEntry complete) {
      progress.manifest = std::move(complete.manifest);
      return std::move(progress);
    });
  }
  // The base was complete while this backup was unfinished, so no prune deletes its data before this one
  // ends.
  Result<BackupEntry> base = progress.start.has_base_id()
                                 ? read_live_entry(store, progress.start.base_id())
                                 : find_base_backup(store, progress.start.cluster_id());
  if (!base && base.error().code != ErrorCode::kNotFound) {
    return tl::unexpected(base.error());
  }
  if (base && !progress.start.is_full()) {
    progress.base = std::move(base->manifest);
  }
  const std::string prefix = kIndexPrefix + backup_id + '-';
  return store.list_objects(prefix).map([&](const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      if (name.find('.') == std::string::npos) {
        progress.index_names.emplace(ShardId{parse_leading_number(name.substr(prefix.size()))}, name);
      }
    }
    return std::move(progress);
  });
}

Result<std::string> write_shard_index(ObjectStore& store, const std::string& backup_id, ShardId shard,
                                      const proto::BackupShardIndex& index) {
  // Two replicas may upload the same shard.
  std::string name = fmt::format("{}{}-{}-{}", kIndexPrefix, backup_id, to_underlying(shard),
                                 encode_hex(generate_random_bytes(8)));
  return store.create_object(name, encode_stored_message(index)).map([&] { return std::move(name); });
}

Result<proto::BackupManifestObject> commit_backup(ObjectStore& store, const std::string& backup_id,
                                                  const BackupProgress& progress,
                                                  proto::BackupManifestObject manifest,
                                                  std::string_view model_bytes) {
  manifest.set_start_time_s(progress.start.start_time_s());
  manifest.set_cluster_id(progress.start.cluster_id());
  for (const auto& [shard, index_name] : progress.index_names) {
    proto::BackupManifestObject::Shard& entry = *manifest.add_shards();
    entry.set_shard(to_underlying(shard));
    entry.set_index_name(index_name);
  }
  std::vector<proto::BackupTotals> shard_totals(manifest.shards_size());
  const Status status = store.run_tasks(shard_totals.size(), [&](size_t position) {
    proto::BackupManifestObject::Shard& entry = *manifest.mutable_shards(static_cast<int>(position));
    return read_shard_index(store, entry.index_name()).map([&](const proto::BackupShardIndex& index) {
      entry.set_pack_count(index.packs_size());
      shard_totals[position] = index.totals();
    });
  });
  if (!status) {
    const Result<BackupEntry> entry = read_live_entry(store, backup_id);
    DRIFTLESS_RETURN_IF_ERROR(entry);
    return entry->stage == BackupStage::kAborted ? make_unknown_backup_error(backup_id)
                                                 : tl::unexpected(status.error());
  }
  for (const proto::BackupTotals& totals : shard_totals) {
    add_totals(*manifest.mutable_totals(), totals.passage_count(), totals.size_bytes(),
               totals.uploaded_bytes());
  }
  DRIFTLESS_RETURN_IF_ERROR(store_model(store, backup_id, progress.base, model_bytes, manifest));
  const size_t own_bytes =
      encode_stored_message(progress.start).size() + encode_stored_message(manifest).size();
  add_totals(*manifest.mutable_totals(), 0, own_bytes, own_bytes);
  return decide_backup(store, backup_id, manifest)
      .and_then(require_complete_backup)
      .map([](BackupEntry entry) { return std::move(entry.manifest); });
}

proto::BackupManifestObject make_aborting_manifest() {
  proto::BackupManifestObject manifest;
  manifest.set_is_aborted(true);
  return manifest;
}

Result<BackupEntry> decide_backup(ObjectStore& store, const std::string& backup_id,
                                  const proto::BackupManifestObject& manifest) {
  DRIFTLESS_RETURN_IF_ERROR(
      store.create_object(kManifestPrefix + backup_id, encode_stored_message(manifest)));
  return read_live_entry(store, backup_id);
}

}  // namespace driftless
