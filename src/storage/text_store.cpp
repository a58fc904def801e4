#include "storage/text_store.h"

#include <algorithm>
#include <map>

#include "storage/row_cursor.h"
#include "storage/shard_store.h"

namespace driftless {
namespace {

// A pack is rewritten at once when one in this many of its texts is purged.
constexpr size_t kRewriteDivisor = 4;

std::vector<Version> list_damaged_versions(const TextPack& pack, VersionRange range) {
  std::vector<Version> versions;
  for (Version version = range.begin; version < range.end; ++version) {
    if (const auto slot = pack.find_slot(version); slot && !pack.is_row_intact(*slot)) {
      versions.push_back(version);
    }
  }
  return versions;
}

}  // namespace

Result<std::optional<std::string_view>> read_packed_row(const PackList& packs, Version version) {
  const TextPack& pack = *packs[version / kPackVersionCount];
  const std::optional<size_t> slot = pack.find_slot(version);
  if (!slot) {
    return std::nullopt;
  }
  return pack.read_row(*slot);
}

Status TextStore::open_packs() {
  auto packs = std::make_shared<PackList>();
  std::set<std::filesystem::path> paths;
  RowCursor rows(tables_, Table::kState, Key(shard_, StateRow::kPack));
  for (; rows.has_row(); rows.advance()) {
    const uint64_t pack_index = packs->size();
    const auto purged = tables_.parse_row<proto::SupersededVersions>(rows.get_value());
    DRIFTLESS_RETURN_IF_ERROR(purged);
    auto pack = TextPack::open(tables_, shard_, pack_index);
    DRIFTLESS_RETURN_IF_ERROR(pack);
    record_purged_count(pack_index, purged->versions_size(), **pack);
    packs->push_back(std::move(*pack));
    paths.insert(get_pack_path(tables_, shard_, pack_index));
  }
  DRIFTLESS_RETURN_IF_ERROR(rows.finish());
  packs_ = std::move(packs);
  remove_other_files(get_pack_directory(tables_, shard_), paths);
  return {};
}

std::shared_ptr<const PackList> TextStore::get_packs() const {
  const std::lock_guard lock(mutex_);
  return packs_;
}

Status TextStore::read_row(Version version, std::string& row) const {
  row.clear();
  std::shared_ptr<const PackList> packs = get_packs();
  if (version / kPackVersionCount >= packs->size()) {
    rocksdb::PinnableSlice value;
    DRIFTLESS_RETURN_IF_ERROR(tables_.read_row(Table::kTexts, make_version_key(shard_, version), value));
    row = value.ToStringView();
    packs = get_packs();  // The row may have moved meanwhile.
    if (!row.empty() || version / kPackVersionCount >= packs->size()) {
      return {};
    }
  }
  return read_packed_row(*packs, version).map([&](std::optional<std::string_view> packed) {
    row = packed.value_or("");
  });
}

Result<TextCheck> TextStore::check_texts(Version begin, size_t text_count) const {
  const std::shared_ptr<const PackList> packs = get_packs();
  const uint64_t pack_index = begin / kPackVersionCount;
  if (pack_index >= packs->size()) {
    DRIFTLESS_RETURN_IF_ERROR(
        RowCursor(tables_, Table::kTexts, make_version_group_prefix(shard_, begin)).finish());
    return TextCheck{.next_version = (begin / kGroupVersionCount + 1) * kGroupVersionCount};
  }
  const TextPack& pack = *(*packs)[pack_index];
  const VersionRange pack_range{pack_index * kPackVersionCount, (pack_index + 1) * kPackVersionCount};
  const Version end =
      pack.get_text_count() == 0 ? pack_range.end : std::min(begin + text_count, pack_range.end);
  if (list_damaged_versions(pack, {begin, end}).empty()) {
    return TextCheck{.next_version = end};
  }
  return TextCheck{.next_version = pack_range.end,
                   .damaged_versions = list_damaged_versions(pack, pack_range)};
}

Result<proto::SupersededVersions> TextStore::read_purged_versions(uint64_t pack_index) const {
  return tables_.read_message<proto::SupersededVersions>(Table::kState, make_pack_key(shard_, pack_index))
      .map([](std::optional<proto::SupersededVersions> row) {
        return std::move(row).value_or(proto::SupersededVersions());
      });
}

Status TextStore::purge_texts(std::span<const Version> versions, RowBatch& batch) {
  const std::shared_ptr<const PackList> packs = get_packs();
  std::map<uint64_t, std::vector<Version>> versions_by_pack;
  for (const Version version : versions) {
    if (version / kPackVersionCount < packs->size()) {
      versions_by_pack[version / kPackVersionCount].push_back(version);
    } else {
      batch.remove(Table::kTexts, make_version_key(shard_, version));
    }
  }
  for (const auto& [pack_index, pack_versions] : versions_by_pack) {
    Result<proto::SupersededVersions> purged = read_purged_versions(pack_index);
    DRIFTLESS_RETURN_IF_ERROR(purged);
    purged->mutable_versions()->Add(pack_versions.begin(), pack_versions.end());
    batch.put(Table::kState, make_pack_key(shard_, pack_index), purged->SerializeAsString());
    record_purged_count(pack_index, purged->versions_size(), *(*packs)[pack_index]);
  }
  return {};
}

void TextStore::record_purged_count(uint64_t pack_index, size_t purged_count, const TextPack& pack) {
  if (purged_count == 0) {
    return;
  }
  packs_with_purged_texts_.insert(pack_index);
  if (purged_count * kRewriteDivisor >= pack.get_text_count()) {
    const std::lock_guard lock(mutex_);
    packs_to_rewrite_.insert(pack_index);
  }
}

void TextStore::schedule_rewrite() {
  if (packs_with_purged_texts_.empty()) {
    return;
  }
  const auto next = packs_with_purged_texts_.upper_bound(last_scheduled_pack_);
  last_scheduled_pack_ = next == packs_with_purged_texts_.end() ? *packs_with_purged_texts_.begin() : *next;
  const std::lock_guard lock(mutex_);
  packs_to_rewrite_.insert(last_scheduled_pack_);
}

bool TextStore::has_pack_to_write(Version last_version) const {
  const std::lock_guard lock(mutex_);
  return (last_version + 1) / kPackVersionCount > packs_->size() || !packs_to_rewrite_.empty();
}

Status TextStore::write_next_pack(Version last_version) {
  std::unique_lock lock(mutex_);
  if (const size_t pack_count = packs_->size(); (last_version + 1) / kPackVersionCount > pack_count) {
    lock.unlock();
    return create_pack(pack_count);
  }
  if (packs_to_rewrite_.empty()) {
    return {};
  }
  const uint64_t pack_index = packs_to_rewrite_.extract(packs_to_rewrite_.begin()).value();
  lock.unlock();
  return rewrite_pack(pack_index);
}

Status TextStore::create_pack(uint64_t pack_index) {
  const auto writer = TextPackWriter::create(tables_, shard_, pack_index);
  DRIFTLESS_RETURN_IF_ERROR(writer);
  const Version begin = pack_index * kPackVersionCount;
  const Version end = begin + kPackVersionCount;
  for (Version version = begin; version < end; version += kGroupVersionCount) {
    DRIFTLESS_RETURN_IF_ERROR(visit_rows({tables_, Table::kTexts, make_version_group_prefix(shard_, version)},
                                         [&](std::string_view key, std::string_view value) {
                                           return (*writer)->append_row(decode_trailing_number(key), value);
                                         }));
  }
  DRIFTLESS_RETURN_IF_ERROR(publish_pack(**writer));
  RowBatch batch(tables_);
  batch.put(Table::kState, make_pack_key(shard_, pack_index), "");
  batch.remove_version_groups(Table::kTexts, shard_, begin, end);
  return batch.write();
}

Status TextStore::rewrite_pack(uint64_t pack_index, const TextReplacements& replacements) {
  Result<proto::SupersededVersions> purged = read_purged_versions(pack_index);
  DRIFTLESS_RETURN_IF_ERROR(purged);
  std::ranges::sort(*purged->mutable_versions());
  // Otherwise a power loss could roll the database back to a state in which the dropped texts are live.
  DRIFTLESS_RETURN_IF_ERROR(tables_.sync());
  const auto writer = TextPackWriter::create(tables_, shard_, pack_index);
  DRIFTLESS_RETURN_IF_ERROR(writer);
  const std::shared_ptr<const TextPack> pack = (*get_packs())[pack_index];
  for (size_t slot = 0; slot < pack->get_text_count(); ++slot) {
    const Version version = pack->get_version(slot);
    if (std::ranges::binary_search(purged->versions(), version)) {
      continue;
    }
    const auto replacement = replacements.find(version);
    const Result<std::string_view> row =
        replacement == replacements.end() ? pack->read_row(slot) : std::string_view(replacement->second);
    DRIFTLESS_RETURN_IF_ERROR(row);
    if (!row->empty()) {
      DRIFTLESS_RETURN_IF_ERROR((*writer)->append_row(version, *row));
    }
  }
  DRIFTLESS_RETURN_IF_ERROR(publish_pack(**writer));
  packs_with_purged_texts_.erase(pack_index);
  RowBatch batch(tables_);
  batch.put(Table::kState, make_pack_key(shard_, pack_index), "");
  return batch.write();
}

Status TextStore::publish_pack(TextPackWriter& writer) {
  DRIFTLESS_RETURN_IF_ERROR(writer.finish());
  const uint64_t pack_index = writer.get_pack_index();
  auto pack = TextPack::open(tables_, shard_, pack_index);
  DRIFTLESS_RETURN_IF_ERROR(pack);
  auto packs = std::make_shared<PackList>(*get_packs());
  packs->resize(std::max<size_t>(packs->size(), pack_index + 1));
  (*packs)[pack_index] = std::move(*pack);
  std::shared_ptr<const PackList> replaced = std::move(packs);  // Closes the old file outside the lock.
  const std::lock_guard lock(mutex_);
  packs_.swap(replaced);
  return {};
}

}  // namespace driftless
