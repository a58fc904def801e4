#include "storage/texts/pack_verification.h"

#include "common/concurrency/pacer.h"
#include "common/concurrency/parallel.h"
#include "common/hash.h"
#include "storage/shard/store_rows.h"
#include "storage/tables/row_cursor.h"

namespace driftless {
namespace {

Key make_pack_stamp_key(ShardId shard, const TextPack& pack) {
  return std::move(Key(shard, StateRow::kPackStamp).append(pack.get_index()));
}

Status compare_with_record(const TextPack& pack, std::string_view row, const PassageRecord& record) {
  thread_local proto::StoredPassage passage;
  if (passage.ParseFromArray(row.data(), static_cast<int>(row.size())) && passage.id() == record.id &&
      passage.metadata() == record.metadata && hash_bytes(passage.text()) == record.text_hash) {
    return {};
  }
  return pack.report_damage(record.version, "it is missing or differs from its record");
}

}  // namespace

Status verify_opened_packs(const Tables& tables, ShardId shard, const PackList& packs) {
  PackList unknown_packs;
  for (const std::shared_ptr<const TextPack>& pack : packs) {
    rocksdb::PinnableSlice stamp;
    DRIFTLESS_RETURN_IF_ERROR(tables.read_row(Table::kState, make_pack_stamp_key(shard, *pack), stamp));
    if (pack->is_readable() && decode_trailing_number(stamp.ToStringView()) == pack->get_stamp()) {
      pack->mark_verified();
    } else {
      unknown_packs.push_back(pack);
    }
  }
  std::vector<Status> statuses(unknown_packs.size());
  run_in_parallel(unknown_packs.size(), 1, [&](size_t index, size_t /*count*/) {
    statuses[index] = verify_pack(tables, shard, *unknown_packs[index], /*is_paced=*/true);
  });
  RowBatch batch(tables);
  for (size_t index = 0; index < unknown_packs.size(); ++index) {
    DRIFTLESS_RETURN_IF_ERROR(statuses[index]);
    put_pack_stamp(shard, *unknown_packs[index], batch);
  }
  return batch.get_changes().Count() == 0 ? Status() : batch.write();
}

Status verify_pack(const Tables& tables, ShardId shard, const TextPack& pack, bool is_paced) {
  if (!pack.is_readable() || pack.is_verified()) {
    return {};
  }
  const int64_t modification_time_ns = pack.read_modification_time_ns();
  const PinnedSnapshot snapshot(tables, get_stripe(Table::kRecords, Key(shard).view()));
  const StoreReader reader(tables, shard, snapshot.get());
  StoreReader::LastRun last_run;
  PassageRecord record;
  std::string row;
  bool has_damage = false;
  const auto compare_row = [&](std::string_view key, std::string_view value) -> Status {
    DRIFTLESS_RETURN_IF_ERROR(reader.decode_record(decode_trailing_number(key), value, last_run, record));
    const Status status =
        pack.read_row(record.version, row).and_then([&] { return compare_with_record(pack, row, record); });
    has_damage |= !status;
    return status || is_text_damage(status.error()) ? Status() : status;
  };
  const Version begin = pack.get_index() * kPackVersionCount;
  for (Version version = begin; version < begin + kPackVersionCount; version += kGroupVersionCount) {
    DRIFTLESS_RETURN_IF_ERROR(visit_rows(
        {tables, Table::kRecords, make_version_group_prefix(shard, version), snapshot.get()}, compare_row));
    if (is_paced) {
      pace_thread(WorkPriority::kUrgent);
    }
  }
  if (!has_damage) {
    pack.mark_verified(modification_time_ns);
  }
  return {};
}

void put_pack_stamp(ShardId shard, const TextPack& pack, RowBatch& batch) {
  if (pack.is_verified()) {
    batch.put(Table::kState, make_pack_stamp_key(shard, pack), Key().append(pack.get_stamp()).view());
  }
}

Status read_verified_row(const Tables& tables, ShardId shard, const TextPack& pack, Version version,
                         std::string& row) {
  DRIFTLESS_RETURN_IF_ERROR(pack.read_row(version, row));
  if (pack.is_verified()) {
    return {};
  }
  const PinnedSnapshot snapshot(tables, get_stripe(Table::kRecords, Key(shard).view()));
  const Result<std::optional<PassageRecord>> record =
      StoreReader(tables, shard, snapshot.get()).find_record(version);
  DRIFTLESS_RETURN_IF_ERROR(record);
  if (!*record) {
    row.clear();
    return {};
  }
  return compare_with_record(pack, row, **record);
}

}  // namespace driftless
