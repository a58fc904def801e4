#include "migration/database/row_upgrade.h"

#include <algorithm>
#include <cstring>

#include "common/hash.h"
#include "storage/shard/store_rows.h"
#include "storage/tables/row_batch.h"
#include "storage/tables/row_cursor.h"

namespace driftless::legacy {
namespace {

constexpr size_t kBatchVectorCount = 4096;
constexpr size_t kVersion1VectorBytes = 128;

// vectors ascend by version.
Status write_live_vectors(const Tables& tables, const ShardView& view, std::span<StoredVector> vectors,
                          VectorFile& file) {
  std::vector<StoredVector> live_vectors;
  if (!vectors.empty()) {
    DRIFTLESS_RETURN_IF_ERROR(view.visit_records(
        {vectors.front().version, vectors.back().version + 1}, [&](const PassageRecord& record) {
          const auto stored = std::ranges::lower_bound(vectors, record.version, {}, &StoredVector::version);
          if (stored->version == record.version) {
            live_vectors.push_back(std::move(*stored));
          }
          return true;
        }));
  }
  return tables.check_status(file.write_vectors(live_vectors));
}

// A key ends in the version. A value is the vector, and then the measured space.
Status migrate_vector_table(const Tables& tables, const Key& prefix, const ShardView& view,
                            VectorFile& file) {
  RowCursor rows(tables, Table::kVectors, prefix, prefix.get_prefix_end(), std::nullopt);
  if (!rows.has_row()) {
    return {};
  }
  while (rows.has_row()) {
    std::vector<StoredVector> vectors;
    for (; rows.has_row() && vectors.size() < kBatchVectorCount; rows.advance()) {
      if (rows.get_value().size() == kVersion1VectorBytes + sizeof(SpaceId)) {
        vectors.push_back({decode_trailing_number(rows.get_key()),
                           SpaceId{decode_trailing_number(rows.get_value())},
                           EncodedVector(rows.get_value().substr(0, kVersion1VectorBytes))});
      }
    }
    DRIFTLESS_RETURN_IF_ERROR(write_live_vectors(tables, view, vectors, file));
  }
  DRIFTLESS_RETURN_IF_ERROR(rows.finish());
  DRIFTLESS_RETURN_IF_ERROR(tables.check_status(file.sync_files()));
  RowBatch batch(tables);
  batch.remove_prefix(Table::kVectors, prefix);
  return batch.write();
}

// Slot N holds version N.
struct __attribute__((packed)) Version1Slot {
  std::array<char, kVersion1VectorBytes> vector;
  SpaceId measured_space;
  uint32_t checksum;

  bool is_occupied(Version version) const {
    const std::string_view content(reinterpret_cast<const char*>(this), offsetof(Version1Slot, checksum));
    return checksum == static_cast<uint32_t>(hash_bytes(content, version) | 1);
  }
};

Status migrate_version_1_file(const Tables& tables, const std::filesystem::path& path, const ShardView& view,
                              VectorFile& file) {
  if (std::error_code ignored; !exists(path, ignored)) {
    return {};
  }
  SparseFile old_file(path);
  DRIFTLESS_RETURN_IF_ERROR(tables.check_status(old_file.open_file()));
  for (Version begin = 0; begin * sizeof(Version1Slot) < old_file.get_size(); begin += kBatchVectorCount) {
    std::vector<Version1Slot> slots(kBatchVectorCount);
    DRIFTLESS_RETURN_IF_ERROR(tables.check_status(
        old_file.read_bytes(begin * sizeof(Version1Slot), std::as_writable_bytes(std::span(slots)))));
    std::vector<StoredVector> vectors;
    for (Version version = begin; version < begin + kBatchVectorCount; ++version) {
      if (const Version1Slot& slot = slots[version - begin]; slot.is_occupied(version)) {
        vectors.push_back(
            {version, slot.measured_space, EncodedVector(slot.vector.data(), kVersion1VectorBytes)});
      }
    }
    DRIFTLESS_RETURN_IF_ERROR(write_live_vectors(tables, view, vectors, file));
  }
  DRIFTLESS_RETURN_IF_ERROR(tables.check_status(file.sync_files()));
  DRIFTLESS_RETURN_IF_ERROR(tables.check_status(rocksdb::Env::Default()->DeleteFile(path)));
  return tables.sync_directory(path.parent_path());
}

// Slot N locates the record of version N, which is the vector and then any other space.
struct __attribute__((packed)) Version2Slot {
  uint64_t offset : 40;
  uint64_t size_bytes : 23;
  uint64_t has_other_space : 1;
  uint32_t checksum;
};

rocksdb::Status read_version_2_vectors(const SparseFile& slot_file, const SparseFile& data_file,
                                       SpaceId space, Version begin, std::vector<StoredVector>& vectors) {
  std::vector<Version2Slot> slots(kBatchVectorCount);
  rocksdb::Status status =
      slot_file.read_bytes(begin * sizeof(Version2Slot), std::as_writable_bytes(std::span(slots)));
  for (Version version = begin; status.ok() && version < begin + kBatchVectorCount; ++version) {
    const Version2Slot& slot = slots[version - begin];
    const size_t space_bytes = slot.has_other_space * sizeof(SpaceId);
    if (slot.size_bytes <= space_bytes || uint64_t{slot.offset} + slot.size_bytes > data_file.get_size()) {
      continue;
    }
    std::string record(slot.size_bytes, '\0');
    status = data_file.read_bytes(slot.offset, std::as_writable_bytes(std::span(record)));
    if (slot.checksum == static_cast<uint32_t>(hash_bytes(record, version))) {
      StoredVector& vector =
          vectors.emplace_back(StoredVector{version, space, record.substr(0, record.size() - space_bytes)});
      std::memcpy(&vector.measured_space, &record[vector.vector.size()], space_bytes);
    }
  }
  return status;
}

// The vectors from a read error on are left out, and so are recomputed.
Status migrate_version_2_files(const Tables& tables, ShardId shard, SpaceId space, const ShardView& view,
                               VectorFile& file) {
  SparseFile slot_file(get_vector_path(tables, shard, space, "slots2"));
  SparseFile data_file(get_vector_path(tables, shard, space, "vectors2"));
  if (std::error_code ignored;
      !exists(slot_file.get_path(), ignored) && !exists(data_file.get_path(), ignored)) {
    return {};
  }
  DRIFTLESS_RETURN_IF_ERROR(tables.check_status(slot_file.open_file()));
  DRIFTLESS_RETURN_IF_ERROR(tables.check_status(data_file.open_file()));
  bool is_readable = true;
  for (Version begin = 0; is_readable && begin * sizeof(Version2Slot) < slot_file.get_size();
       begin += kBatchVectorCount) {
    std::vector<StoredVector> vectors;
    is_readable = read_version_2_vectors(slot_file, data_file, space, begin, vectors).ok();
    DRIFTLESS_RETURN_IF_ERROR(write_live_vectors(tables, view, vectors, file));
  }
  DRIFTLESS_RETURN_IF_ERROR(tables.check_status(file.sync_files()));
  for (const SparseFile* old_file : {&slot_file, &data_file}) {
    DRIFTLESS_RETURN_IF_ERROR(tables.check_status(rocksdb::Env::Default()->DeleteFile(old_file->get_path())));
  }
  return tables.sync_directory(get_vector_directory(tables, shard));
}

}  // namespace

Status add_row_summaries(const Tables& tables) {
  // The iterators below are complete if no block is damaged.
  DRIFTLESS_RETURN_IF_ERROR(tables.check_status(tables.get_database().VerifyChecksum()));
  RowBatch batch(tables);
  for (uint32_t index = 0; index < kTableCount; ++index) {
    const Table table{index};
    if (!has_groups(table)) {
      continue;
    }
    batch.remove_prefix(Table::kSummaries, make_summary_key(table, ""));
    DRIFTLESS_RETURN_IF_ERROR(visit_rows({tables, table, Key(), Key().append("\xff"), std::nullopt},
                                         [&](std::string_view key, std::string_view value) {
                                           batch.add_to_summary(table, key, summarize_row(key, value));
                                           return Status();
                                         }));
  }
  return batch.write();
}

Status add_text_digests(const Tables& tables, const ShardStore& store, proto::ShardState& state) {
  if (state.has_text_digests()) {
    return {};
  }
  const std::shared_ptr<const ShardView> view = store.create_view();
  bool has_unreadable_text = false;
  for (Version begin = 0; begin <= state.last_version(); begin += kGroupVersionCount) {
    RowBatch batch(tables);
    DRIFTLESS_RETURN_IF_ERROR(
        view->visit_records({begin, begin + kGroupVersionCount}, [&](PassageRecord& record) {
          if (record.text_digest != 0) {
            return true;
          }
          const std::optional<proto::StoredPassage> passage =
              store.fetch_passage(record.version).value_or(std::nullopt);
          if (!passage || hash_bytes(passage->text()) != record.text_hash) {
            has_unreadable_text = true;
            return true;
          }
          const std::string previous_row = encode_record(record);
          record.text_digest = compute_value_digest(passage->text());
          batch.replace(Table::kRecords, make_version_key(store.get_shard(), record.version), previous_row,
                        encode_record(record));
          return true;
        }));
    DRIFTLESS_RETURN_IF_ERROR(batch.write());
  }
  state.set_has_text_digests(!has_unreadable_text);
  RowBatch batch(tables);
  batch.put(Table::kState, Key(store.get_shard(), StateRow::kShardState), state.SerializeAsString());
  return batch.write();
}

Status migrate_vectors(const Tables& tables, ShardId shard, const ShardView& view, const VectorFiles& files) {
  for (const auto& [space, file] : files) {
    const Key prefix = Key(shard).append(to_underlying(space));
    DRIFTLESS_RETURN_IF_ERROR(migrate_vector_table(tables, prefix, view, *file));
    DRIFTLESS_RETURN_IF_ERROR(
        migrate_version_1_file(tables, get_vector_path(tables, shard, space, "vectors1"), view, *file));
    DRIFTLESS_RETURN_IF_ERROR(migrate_version_2_files(tables, shard, space, view, *file));
  }
  return {};
}

}  // namespace driftless::legacy
