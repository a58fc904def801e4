#include "storage/texts/text_store.h"

#include <algorithm>
#include <map>

#include "common/concurrency/parallel.h"
#include "storage/shard/store_rows.h"
#include "storage/tables/row_cursor.h"

namespace driftless {
namespace {

// A pack is rewritten at once when one in this many of its texts is purged.
constexpr size_t kRewriteDivisor = 4;
// Consecutive packs have copies of one dictionary, which is in memory and in the processor's caches only
// once. The maximum bounds what the erasure of one of its sources has to compress again.
constexpr uint64_t kMaxPacksPerDictionary = 1024;
// The texts may change in kind, so a new dictionary is tried this often.
constexpr uint64_t kPacksPerDictionaryTrial = 16;

// A new pack is compressed on up to this many threads if the packs lag behind a load, which waits for them.
constexpr size_t kMaxPackThreadCount = 4;

constexpr Duration kRewriteRetryDelay = std::chrono::seconds(2);

// A tail pack is written when it would gain this many versions, and grow by an eighth.
constexpr Version kMinTailGrowthCount = 256;

// A pack holds the metadata of a run in memory.
constexpr size_t kMinRunRowCount = 4;

// rows are whole. Runs may span missing versions.
MetadataRuns find_metadata_runs(const TextFrames& rows) {
  MetadataRuns runs;
  for (size_t begin = 0, end = 0; begin < rows.size(); begin = end) {
    const std::string_view field = find_metadata_field(rows[begin].second);
    for (end = begin + 1; end < rows.size() && !field.empty() && rows[end].second.ends_with(field) &&
                          find_metadata_field(rows[end].second) == field;) {
      ++end;
    }
    if (end - begin >= kMinRunRowCount) {
      runs.add_run(rows[begin].first, rows[end - 1].first + 1, field);
    }
  }
  return runs;
}

struct CompressedGroup {
  TextFrames frames;
  MetadataRuns metadata_runs;
};

Result<CompressedGroup> compress_group(const Tables& tables, ShardId shard, Version first_version,
                                       const BlockList& blocks, TextCompressor& compressor,
                                       bool shares_metadata) {
  CompressedGroup group;
  RowCursor rows(tables, Table::kTexts, make_version_group_prefix(shard, first_version));
  for (Version version = first_version; version < first_version + kGroupVersionCount; ++version) {
    if (const std::string* row = find_text_row(blocks, version)) {
      group.frames.emplace_back(version, *row);
    } else if (rows.advance_to_version(version)) {
      group.frames.emplace_back(version, rows.get_value());
    }
  }
  DRIFTLESS_RETURN_IF_ERROR(rows.finish());
  if (shares_metadata) {
    group.metadata_runs = find_metadata_runs(group.frames);
  }
  for (auto& [version, row] : group.frames) {
    const size_t stored_bytes = row.size() - group.metadata_runs.find_field(version).size();
    row = std::string(compressor.compress_row(std::string_view(row).substr(0, stored_bytes)));
    row.shrink_to_fit();
  }
  return group;
}

}  // namespace

Status TextStore::open_texts() {
  DRIFTLESS_RETURN_IF_ERROR(visit_rows(
      {tables_, Table::kState, Key(shard_, StateRow::kTextBlock)},
      [&](std::string_view key, std::string_view value) {
        return TextBlock::load(tables_, LogPosition{decode_trailing_number(key)}, value).map([&](auto block) {
          add_block(std::move(block));
        });
      }));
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
    paths.insert({get_pack_path(tables_, shard_, pack_index), get_patch_path(tables_, shard_, pack_index)});
  }
  DRIFTLESS_RETURN_IF_ERROR(rows.finish());
  DRIFTLESS_RETURN_IF_ERROR(remove_other_files(tables_, get_pack_directory(tables_, shard_), paths));
  const MutexLock lock(mutex_);
  packs_ = std::move(packs);
  for (uint64_t pack_index = 0; pack_index < packs_->size(); ++pack_index) {
    if (const TextPack& pack = *(*packs_)[pack_index];
        pack.has_open_read_error() || pack.has_patch() ||
        (pack.is_readable() && pack.get_text_count() > 0 && !pack.get_dictionary())) {
      packs_to_rewrite_.insert(pack_index);  // Reopens it, merges its patch, or compresses format version 1.
    }
  }
  return {};
}

std::shared_ptr<const PackList> TextStore::get_packs() const {
  const MutexLock lock(mutex_);
  return packs_;
}

std::shared_ptr<const BlockList> TextStore::get_blocks() const {
  const MutexLock lock(mutex_);
  return blocks_;
}

void TextStore::add_block(std::shared_ptr<const TextBlock> block) {
  const MutexLock lock(mutex_);
  auto blocks = std::make_shared<BlockList>(*blocks_);
  blocks->push_back(std::move(block));
  blocks_ = std::move(blocks);
}

Status TextStore::remove_blocks(size_t block_count, RowBatch& batch) {
  const std::shared_ptr<const BlockList> old_blocks = get_blocks();  // Frees them outside the lock.
  for (const auto& block : std::span(*old_blocks).first(block_count)) {
    batch.remove(Table::kState, make_text_block_key(shard_, block->get_position()));
  }
  DRIFTLESS_RETURN_IF_ERROR(batch.write());
  const MutexLock lock(mutex_);
  blocks_ =
      std::make_shared<BlockList>(blocks_->begin() + static_cast<ptrdiff_t>(block_count), blocks_->end());
  return {};
}

Status TextStore::spill_blocks(LogPosition end_position) {
  const Version packed_end = get_packs()->size() * kPackVersionCount;
  for (const std::shared_ptr<const BlockList> blocks = get_blocks(); const auto& block : *blocks) {
    if (block->get_position() >= end_position) {
      break;
    }
    RowBatch batch(tables_);
    for (const auto& [version, row] : block->get_rows()) {
      if (version >= packed_end) {
        batch.insert(Table::kTexts, make_version_key(shard_, version), row);
      }
    }
    DRIFTLESS_RETURN_IF_ERROR(remove_blocks(1, batch));
  }
  return {};
}

bool TextStore::read_block_row(Version version, std::string& row) const {
  const std::shared_ptr<const BlockList> blocks = get_blocks();
  const std::string* found = find_text_row(*blocks, version);
  row = found != nullptr ? std::string_view(*found) : "";
  return found != nullptr;
}

Status TextStore::read_row(Version version, std::string& row) const {
  std::shared_ptr<const PackList> packs = get_packs();
  if (version / kPackVersionCount >= packs->size()) {
    if (read_block_row(version, row)) {
      return {};
    }
    rocksdb::PinnableSlice value;
    DRIFTLESS_RETURN_IF_ERROR(tables_.read_row(Table::kTexts, make_version_key(shard_, version), value));
    row = value.ToStringView();
    packs = get_packs();  // The row may have moved meanwhile.
    if (!row.empty() || version / kPackVersionCount >= packs->size()) {
      return {};
    }
  }
  return (*packs)[version / kPackVersionCount]->read_row(version, row);
}

Status TextStore::read_intact_row(Version version, std::string& row) const {
  const std::shared_ptr<const PackList> packs = get_packs();
  if (version / kPackVersionCount >= packs->size()) {
    return read_row(version, row);
  }
  return (*packs)[version / kPackVersionCount]->read_intact_row(version, row);
}

void TextStore::visit_cached_rows(std::span<const Version> versions, PassageRowVisitor visitor) const {
  MutexLock lock(mutex_);
  const std::shared_ptr<const PackList> packs = packs_;
  const std::shared_ptr<const TextPack> tail_pack = tail_pack_;
  lock.unlock();
  TextPack::visit_cached_rows(*packs, versions, visitor);
  Version packed_end = packs->size() * kPackVersionCount;
  if (tail_pack && !versions.empty() && versions.back() >= packed_end) {
    TextPack::visit_cached_rows({&tail_pack, 1}, versions, visitor);
    packed_end = tail_pack->get_version(tail_pack->get_text_count() - 1) + 1;
  }
  std::string row;
  for (size_t index = 0; index < versions.size(); ++index) {
    if (versions[index] >= packed_end && try_read_unpacked_row(versions[index], row)) {
      visitor(index, row);
    }
  }
}

bool TextStore::try_read_unpacked_row(Version version, std::string& row) const {
  if (read_block_row(version, row)) {
    return true;
  }
  rocksdb::ReadOptions options;
  options.read_tier = rocksdb::kBlockCacheTier;
  return tables_.get_database()
             .Get(options, tables_.get_family(Table::kTexts), make_version_key(shard_, version), &row)
             .ok() &&
         !row.empty();
}

void TextStore::prefetch_row(Version version) const {
  if (const std::shared_ptr<const PackList> packs = get_packs();
      version / kPackVersionCount < packs->size()) {
    (*packs)[version / kPackVersionCount]->prefetch_row(version);
  }
}

Result<Version> TextStore::check_texts(Version begin, size_t text_count) const {
  const std::shared_ptr<const PackList> packs = get_packs();
  const uint64_t pack_index = begin / kPackVersionCount;
  if (pack_index >= packs->size()) {
    DRIFTLESS_RETURN_IF_ERROR(
        RowCursor(tables_, Table::kTexts, make_version_group_prefix(shard_, begin)).finish());
    return (begin / kGroupVersionCount + 1) * kGroupVersionCount;
  }
  const TextPack& pack = *(*packs)[pack_index];
  const VersionRange pack_range{pack_index * kPackVersionCount, (pack_index + 1) * kPackVersionCount};
  const Version end =
      pack.get_text_count() == 0 ? pack_range.end : std::min(begin + text_count, pack_range.end);
  // The directory is in memory too, and a deleted file is still open, so a rewrite repairs both.
  if (proto::PackDirectory directory;
      pack.is_readable() &&
      (pack.is_file_missing() ||
       (begin == pack_range.begin && pack.get_text_count() > 0 && !pack.read_directory(directory).ok()))) {
    const MutexLock lock(mutex_);
    packs_to_rewrite_.insert(pack_index);
  }
  pack.check_rows(begin, end);
  return end;
}

std::vector<Version> TextStore::list_damaged_texts(Version begin) const {
  const std::shared_ptr<const PackList> packs = get_packs();
  for (uint64_t pack_index = (begin + kPackVersionCount - 1) / kPackVersionCount; pack_index < packs->size();
       ++pack_index) {
    if (const TextPack& pack = *(*packs)[pack_index]; pack.has_damaged_texts()) {
      pack.check_rows(pack_index * kPackVersionCount, (pack_index + 1) * kPackVersionCount);
      if (std::vector<Version> versions = pack.list_damaged_versions(); !versions.empty()) {
        return versions;
      }
    }
  }
  return {};
}

Result<proto::SupersededVersions> TextStore::read_purged_versions(uint64_t pack_index) const {
  return tables_.read_message<proto::SupersededVersions>(Table::kState, make_pack_key(shard_, pack_index))
      .map([](std::optional<proto::SupersededVersions> row) {
        return std::move(row).value_or(proto::SupersededVersions());
      });
}

Status TextStore::purge_texts(std::span<const Version> versions, RowBatch& batch) {
  const std::shared_ptr<const PackList> packs = get_packs();
  has_unsynced_purge_ = true;
  checked_dictionary_.reset();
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
  if (purged_count == 0 || !pack.is_readable()) {
    return;
  }
  packs_with_purged_texts_.insert(pack_index);
  if (purged_count * kRewriteDivisor >= pack.get_text_count()) {
    const MutexLock lock(mutex_);
    packs_to_rewrite_.insert(pack_index);
  }
}

Result<std::vector<Version>> TextStore::list_unreferenced_versions() const {
  const std::shared_ptr<const PackList> packs = get_packs();
  std::set<Version> versions;
  for (Version begin = 0; begin < packs->size() * kPackVersionCount; begin += kGroupVersionCount) {
    const TextPack& pack = *(*packs)[begin / kPackVersionCount];
    RowCursor records(tables_, Table::kRecords, make_version_group_prefix(shard_, begin));
    for (Version version = begin; version < begin + kGroupVersionCount; ++version) {
      if (pack.is_readable() && pack.find_slot(version) && !records.advance_to_version(version)) {
        versions.insert(version);
      }
    }
    DRIFTLESS_RETURN_IF_ERROR(records.finish());
  }
  // Read after the records, so it includes the versions that were superseded during their scan.
  DRIFTLESS_RETURN_IF_ERROR(visit_rows({tables_, Table::kState, Key(shard_, StateRow::kSuperseded)},
                                       [&](std::string_view /*key*/, std::string_view value) {
                                         return tables_.parse_row<proto::SupersededVersions>(value).map(
                                             [&](const proto::SupersededVersions& superseded) {
                                               for (const Version version : superseded.versions()) {
                                                 versions.erase(version);
                                               }
                                             });
                                       }));
  return std::vector(versions.begin(), versions.end());
}

Status TextStore::schedule_erasure() {
  const Result<std::vector<Version>> unreferenced_versions = list_unreferenced_versions();
  DRIFTLESS_RETURN_IF_ERROR(unreferenced_versions);
  if (!unreferenced_versions->empty()) {
    RowBatch batch(tables_);
    DRIFTLESS_RETURN_IF_ERROR(purge_texts(*unreferenced_versions, batch));
    DRIFTLESS_RETURN_IF_ERROR(batch.write());
  }
  set_tail_pack(nullptr, 0);
  std::set<uint64_t> pack_indexes = packs_with_purged_texts_;
  const std::shared_ptr<const PackList> packs = get_packs();
  checked_dictionary_.reset();
  for (uint64_t pack_index = 0; pack_index < packs->size(); ++pack_index) {
    const TextDictionaryPointer& dictionary = (*packs)[pack_index]->get_dictionary();
    if (!dictionary) {
      continue;
    }
    const Result<bool> is_clean = has_only_live_sources(dictionary);
    DRIFTLESS_RETURN_IF_ERROR(is_clean);
    if (!*is_clean) {
      pack_indexes.insert(pack_index);
    }
  }
  const MutexLock lock(mutex_);
  packs_to_rewrite_.merge(pack_indexes);
  return {};
}

Result<bool> TextStore::update_tail_pack(Version last_version) {
  const uint64_t pack_index = get_packs()->size();
  const Version begin = pack_index * kPackVersionCount;
  const Version end = last_version + 1;
  const Version copied_end = std::max(begin, tail_pack_end_);
  if (end < copied_end + std::max(kMinTailGrowthCount, (copied_end - begin) / 8) ||
      end >= begin + kPackVersionCount || !get_blocks()->empty() || tables_.find_scarce_free_bytes()) {
    return false;
  }
  const Result<TextDictionaryPointer> dictionary =
      TextDictionary::acquire_shared(begin, end, std::bind_front(&TextStore::read_sample, this));
  DRIFTLESS_RETURN_IF_ERROR(dictionary);
  TextCompressor compressor(**dictionary);
  TextFrames frames;
  for (Version version = begin; version < end; version += kGroupVersionCount) {
    Result<CompressedGroup> group =
        compress_group(tables_, shard_, version, {}, compressor, /*shares_metadata=*/false);
    DRIFTLESS_RETURN_IF_ERROR(group);
    std::ranges::move(group->frames, std::back_inserter(frames));
  }
  // Later versions have been applied meanwhile, and the texts between them may be in blocks.
  std::erase_if(frames, [&](const auto& frame) { return frame.first >= end; });
  set_tail_pack(
      frames.empty() ? nullptr : TextPack::create_temporary(tables_, shard_, pack_index, *dictionary, frames),
      end);
  return true;
}

void TextStore::set_tail_pack(std::shared_ptr<const TextPack> pack, Version end) {
  tail_pack_end_ = end;
  const MutexLock lock(mutex_);
  tail_pack_.swap(pack);  // Closes the old file outside the lock.
}

Result<std::string> TextStore::read_sample(Version version) const {
  std::string row;
  return read_row(version, row).map([&] { return std::move(row); });
}

bool TextStore::has_pack_to_rewrite() const {
  const MutexLock lock(mutex_);
  return !packs_to_rewrite_.empty() || !std::ranges::all_of(*packs_, &TextPack::is_readable);
}

std::optional<uint64_t> TextStore::find_due_rewrite() const {
  for (const uint64_t pack_index : packs_to_rewrite_) {
    if (const auto retry = rewrite_retry_times_.find(pack_index);
        retry == rewrite_retry_times_.end() || retry->second <= Clock::now()) {
      return pack_index;
    }
  }
  return std::nullopt;
}

bool TextStore::has_pack_to_write(Version last_version) const {
  const MutexLock lock(mutex_);
  return (last_version + 1) / kPackVersionCount > packs_->size() || find_due_rewrite();
}

Status TextStore::write_next_pack(Version last_version) {
  MutexLock lock(mutex_);
  if (const size_t pack_count = packs_->size(); (last_version + 1) / kPackVersionCount > pack_count) {
    lock.unlock();
    return create_pack(pack_count, /*has_backlog=*/last_version >
                                       (pack_count + 1) * kPackVersionCount + kPackVersionCount / 2);
  }
  const std::optional<uint64_t> pack_index = find_due_rewrite();
  lock.unlock();
  Status status = pack_index ? rewrite_pack(*pack_index) : Status();
  if (status || !is_text_damage(status.error())) {
    return status;
  }
  lock.lock();
  rewrite_retry_times_[*pack_index] = Clock::now() + kRewriteRetryDelay;
  return {};
}

Result<bool> TextStore::is_live(Version version) const {
  rocksdb::PinnableSlice record;
  return tables_.read_row(Table::kRecords, make_version_key(shard_, version), record);
}

Result<bool> TextStore::has_only_live_sources(const TextDictionaryPointer& dictionary) {
  if (!dictionary || dictionary == checked_dictionary_.lock()) {
    return dictionary != nullptr;
  }
  for (const Version version : dictionary->get_message().source_versions()) {
    if (Result<bool> is_source_live = is_live(version); !is_source_live.value_or(false)) {
      return is_source_live;
    }
  }
  checked_dictionary_ = dictionary;
  return true;
}

// Prefers the pack's own dictionary, which saves compressing its texts again, and then its predecessor's.
Result<TextDictionaryPointer> TextStore::choose_dictionary(uint64_t pack_index,
                                                           TextDictionary::RowSource read_sample) {
  const std::shared_ptr<const PackList> packs = get_packs();
  TextDictionaryPointer own = pack_index < packs->size() ? (*packs)[pack_index]->get_dictionary() : nullptr;
  TextDictionaryPointer previous =
      pack_index % kMaxPacksPerDictionary != 0 ? (*packs)[pack_index - 1]->get_dictionary() : nullptr;
  for (TextDictionaryPointer* candidate : {&own, &previous}) {
    const Result<bool> is_clean = has_only_live_sources(*candidate);
    DRIFTLESS_RETURN_IF_ERROR(is_clean);
    if (!*is_clean) {
      candidate->reset();
    }
  }
  if (own || (previous && previous->is_reusable() && pack_index % kPacksPerDictionaryTrial != 0)) {
    return own ? own : previous;
  }
  // Metadata that the next row repeats is probably that of a run, which no compressed row has.
  const auto read_stored_sample = [&](Version version) {
    return read_sample(version).map([&](std::string row) {
      const std::string_view field = find_metadata_field(row);
      row.resize(row.size() - (read_sample(version + 1).value_or("").ends_with(field) ? field.size() : 0));
      return row;
    });
  };
  return TextDictionary::build(
      pack_index * kPackVersionCount, (pack_index + 1) * kPackVersionCount,
      [&](Version version) {
        return is_live(version).and_then(
            [&](bool is_sample_live) { return is_sample_live ? read_stored_sample(version) : ""; });
      },
      previous);
}

Status TextStore::create_pack(uint64_t pack_index, bool has_backlog) {
  const Result<TextDictionaryPointer> dictionary =
      choose_dictionary(pack_index, std::bind_front(&TextStore::read_sample, this));
  DRIFTLESS_RETURN_IF_ERROR(dictionary);
  const auto writer = TextPackWriter::create(tables_, shard_, pack_index, *dictionary);
  DRIFTLESS_RETURN_IF_ERROR(writer);
  const Version begin = pack_index * kPackVersionCount;
  const Version end = begin + kPackVersionCount;
  const std::shared_ptr<const BlockList> blocks = get_blocks();
  const TextCompressor prototype(**dictionary);
  std::vector<Result<CompressedGroup>> groups(kPackVersionCount / kGroupVersionCount);
  const size_t groups_per_thread = groups.size() / (has_backlog ? kMaxPackThreadCount : 1);
  run_in_parallel(groups.size(), groups_per_thread, [&](size_t first, size_t count) {
    TextCompressor compressor = prototype.clone();
    for (size_t index = first; index < first + count; ++index) {
      groups[index] = compress_group(tables_, shard_, begin + index * kGroupVersionCount, *blocks, compressor,
                                     /*shares_metadata=*/true);
    }
  });
  for (const Result<CompressedGroup>& group : groups) {
    DRIFTLESS_RETURN_IF_ERROR(group);
    (*writer)->add_metadata_runs(group->metadata_runs);
    for (const auto& [version, frame] : group->frames) {
      DRIFTLESS_RETURN_IF_ERROR((*writer)->append_stored_row(version, frame));
      tables_.count_written_bytes(frame.size());
    }
  }
  set_tail_pack(nullptr, 0);
  DRIFTLESS_RETURN_IF_ERROR(publish_pack(**writer));
  RowBatch batch(tables_);
  batch.put(Table::kState, make_pack_key(shard_, pack_index), "");
  batch.remove_version_groups(Table::kTexts, shard_, begin, end);
  return remove_blocks(
      std::ranges::count_if(*blocks, [&](const auto& block) { return block->get_rows().back().first < end; }),
      batch);
}

Status TextStore::replace_texts(uint64_t pack_index, TextReplacements replacements) {
  // An erasure may have removed a text since its copy was fetched, and nothing would remove it again.
  for (auto& [version, row] : replacements) {
    const Result<bool> is_version_live = is_live(version);
    DRIFTLESS_RETURN_IF_ERROR(is_version_live);
    row.resize(*is_version_live ? row.size() : 0);
  }
  const Status status = rewrite_pack(pack_index, replacements);
  return status || !is_text_damage(status.error()) ? status : extend_patch(pack_index, replacements);
}

Status TextStore::extend_patch(uint64_t pack_index, const TextReplacements& replacements) {
  const std::shared_ptr<const TextPack> pack = (*get_packs())[pack_index];
  const auto old_patch = pack->open_patch();
  DRIFTLESS_RETURN_IF_ERROR(old_patch);
  const auto writer = TextPackWriter::create_patch(tables_, shard_, pack_index);
  DRIFTLESS_RETURN_IF_ERROR(writer);
  for (Version version = pack_index * kPackVersionCount; version < (pack_index + 1) * kPackVersionCount;
       ++version) {
    if (const auto copy = replacements.find(version); copy != replacements.end() && !copy->second.empty()) {
      DRIFTLESS_RETURN_IF_ERROR((*writer)->append_stored_row(version, copy->second));
    } else if (const auto slot = *old_patch ? (*old_patch)->find_slot(version) : std::nullopt) {
      DRIFTLESS_RETURN_IF_ERROR((*writer)->copy_row(**old_patch, *slot));
    }
  }
  DRIFTLESS_RETURN_IF_ERROR((*writer)->finish());
  DRIFTLESS_RETURN_IF_ERROR(pack->load_patch());
  const MutexLock lock(mutex_);
  packs_to_rewrite_.insert(pack_index);
  return {};
}

Status TextStore::rewrite_pack(uint64_t pack_index, const TextReplacements& replacements) {
  Result<proto::SupersededVersions> purged = read_purged_versions(pack_index);
  DRIFTLESS_RETURN_IF_ERROR(purged);
  std::ranges::sort(*purged->mutable_versions());
  if ((*get_packs())[pack_index]->has_open_read_error()) {
    auto reopened = TextPack::open(tables_, shard_, pack_index);
    DRIFTLESS_RETURN_IF_ERROR(reopened);
    set_pack(pack_index, std::move(*reopened));
  }
  const std::shared_ptr<const TextPack> pack = (*get_packs())[pack_index];
  if (!pack->is_readable() && replacements.empty()) {
    return make_error(ErrorCode::kUnavailable, "cannot read pack {} of shard {}", pack_index,
                      to_underlying(shard_));
  }
  const Result<TextDictionaryPointer> dictionary =
      choose_dictionary(pack_index, [&](Version version) -> Result<std::string> {
        if (const auto replacement = replacements.find(version); replacement != replacements.end()) {
          return replacement->second;
        }
        Result<std::string> row = read_sample(version);
        return !row && is_text_damage(row.error()) ? "" : row;
      });
  DRIFTLESS_RETURN_IF_ERROR(dictionary);
  const auto writer = TextPackWriter::create(tables_, shard_, pack_index, *dictionary);
  DRIFTLESS_RETURN_IF_ERROR(writer);
  (*writer)->add_metadata_runs(pack->get_metadata_runs());
  for (Version version = pack_index * kPackVersionCount; version < (pack_index + 1) * kPackVersionCount;
       ++version) {
    if (std::ranges::binary_search(purged->versions(), version)) {
      continue;
    }
    if (const auto replacement = replacements.find(version); replacement != replacements.end()) {
      if (!replacement->second.empty()) {
        DRIFTLESS_RETURN_IF_ERROR((*writer)->append_row(version, replacement->second));
      }
    } else if (const std::optional<size_t> slot = pack->find_slot(version)) {
      DRIFTLESS_RETURN_IF_ERROR(copy_row(*pack, *slot, **writer));
    }
  }
  // Otherwise a power loss could roll the database back to a state in which the dropped texts are live.
  if (std::exchange(has_unsynced_purge_, false) || !replacements.empty()) {
    DRIFTLESS_RETURN_IF_ERROR(tables_.sync());
  }
  DRIFTLESS_RETURN_IF_ERROR(publish_pack(**writer));
  if (pack->has_damaged_texts()) {
    (*get_packs())[pack_index]->check_rows(pack_index * kPackVersionCount,
                                           (pack_index + 1) * kPackVersionCount);
  }
  packs_with_purged_texts_.erase(pack_index);
  RowBatch batch(tables_);
  batch.put(Table::kState, make_pack_key(shard_, pack_index), "");
  return batch.write();
}

// Omits a superseded text that the disk cannot read.
Status TextStore::copy_row(const TextPack& pack, size_t slot, TextPackWriter& writer) {
  Status status = writer.copy_row(pack, slot);
  if (status || !is_text_damage(status.error())) {
    return status;
  }
  has_unsynced_purge_ = true;
  return is_live(pack.get_version(slot)).and_then([&](bool is_version_live) {
    return is_version_live ? status : Status();
  });
}

Status TextStore::publish_pack(TextPackWriter& writer) {
  DRIFTLESS_RETURN_IF_ERROR(writer.finish());
  const uint64_t pack_index = writer.get_pack_index();
  if (const auto packs = get_packs(); pack_index < packs->size() && (*packs)[pack_index]->has_patch()) {
    DRIFTLESS_RETURN_IF_ERROR(tables_.check_status(
        rocksdb::Env::Default()->DeleteFile(get_patch_path(tables_, shard_, pack_index))));
    DRIFTLESS_RETURN_IF_ERROR(tables_.sync_directory(get_pack_directory(tables_, shard_)));
  }
  auto pack = TextPack::open(tables_, shard_, pack_index);
  DRIFTLESS_RETURN_IF_ERROR(pack);
  if (!(*pack)->is_readable()) {
    return tables_.report_corruption(
        fmt::format("cannot read back pack {} of shard {}", pack_index, to_underlying(shard_)));
  }
  set_pack(pack_index, std::move(*pack));
  const MutexLock lock(mutex_);
  packs_to_rewrite_.erase(pack_index);
  rewrite_retry_times_.erase(pack_index);
  return {};
}

void TextStore::set_pack(uint64_t pack_index, std::shared_ptr<const TextPack> pack) {
  auto packs = std::make_shared<PackList>(*get_packs());
  packs->resize(std::max<size_t>(packs->size(), pack_index + 1));
  (*packs)[pack_index] = std::move(pack);
  std::shared_ptr<const PackList> replaced = std::move(packs);  // Closes the old file outside the lock.
  const MutexLock lock(mutex_);
  packs_.swap(replaced);
}

}  // namespace driftless
