#include "storage/texts/text_store.h"

#include <algorithm>
#include <map>

#include "common/concurrency/pacer.h"
#include "common/concurrency/parallel.h"
#include "common/concurrency/search_precedence.h"
#include "storage/shard/store_rows.h"
#include "storage/shard/unreferenced_versions.h"
#include "storage/tables/row_cursor.h"
#include "storage/texts/dictionary_files.h"
#include "storage/texts/dictionary_training.h"
#include "storage/texts/pack_verification.h"

namespace driftless {
namespace {

// A pack is rewritten at once when one in this many of its texts is purged.
constexpr size_t kRewriteDivisor = 4;

// A new pack is compressed on up to this many threads if the packs lag behind a load, which waits for them.
constexpr size_t kMaxPackThreadCount = 4;

constexpr Duration kRewriteRetryDelay = std::chrono::seconds(2);

// A tail pack is written when it would gain this many versions, and grow by an eighth.
constexpr Version kMinTailGrowthCount = 256;
// A tail pack whose dictionary has fewer samples is compressed again instead of extended.
constexpr uint32_t kMinTailSampleCount = 1024;
// A load writes a shard's first tail pack at kMinLoadTailVersion, and extends it every kLoadTailGrowthCount.
constexpr Version kMinLoadTailVersion = 2048;
constexpr Version kLoadTailGrowthCount = 512;

struct CompressedGroup {
  TextRows frames;
  PassageRuns runs;
};

CompressedGroup compress_group(const TextCompressor& compressor, TextRows rows) {
  PassageRuns runs = PassageRuns::find_runs(rows);
  std::vector<std::string_view> stored_forms;
  stored_forms.reserve(rows.size());
  for (const auto& [version, row] : rows) {
    stored_forms.push_back(runs.strip_row(version, row));
  }
  for (size_t index = 0; std::string & frame : compressor.compress_rows(stored_forms)) {
    rows[index++].second.swap(frame);
  }
  return {std::move(rows), std::move(runs)};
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
  RowCursor rows(tables_, Table::kState, Key(shard_, StateRow::kPack));
  for (; rows.has_row(); rows.advance()) {
    const uint64_t pack_index = packs->size();
    const auto purged = tables_.parse_row<proto::SupersededVersions>(rows.get_value());
    DRIFTLESS_RETURN_IF_ERROR(purged);
    auto pack = TextPack::open(tables_, shard_, pack_index);
    DRIFTLESS_RETURN_IF_ERROR(pack);
    record_purged_count(pack_index, purged->versions_size(), **pack);
    packs->push_back(std::move(*pack));
  }
  DRIFTLESS_RETURN_IF_ERROR(rows.finish());
  DRIFTLESS_RETURN_IF_ERROR(verify_opened_packs(tables_, shard_, *packs));
  MutexLock lock(mutex_);
  packs_ = std::move(packs);
  for (uint64_t pack_index = 0; pack_index < packs_->size(); ++pack_index) {
    if (const TextPack& pack = *(*packs_)[pack_index];
        pack.has_open_read_error() || pack.has_patch() ||
        (pack.is_readable() && pack.get_text_count() > 0 && !is_usable(pack.get_dictionary()))) {
      packs_to_rewrite_.insert(pack_index);  // Reopens it, merges its patch, or converts an earlier format.
    }
  }
  lock.unlock();
  return remove_unused_files();
}

Status TextStore::remove_unused_files() const {
  const std::shared_ptr<const PackList> packs = get_packs();
  const std::filesystem::path directory = get_pack_directory(tables_, shard_);
  std::set<std::filesystem::path> paths;
  for (uint64_t pack_index = 0; pack_index < packs->size(); ++pack_index) {
    paths.insert({get_pack_path(tables_, shard_, pack_index), get_patch_path(tables_, shard_, pack_index)});
    if (const TextDictionaryPointer& dictionary = (*packs)[pack_index]->get_dictionary()) {
      std::ranges::copy(list_dictionary_paths(directory, dictionary->get_id()),
                        std::inserter(paths, paths.end()));
    }
  }
  // An unreadable pack may need any dictionary.
  if (!std::ranges::all_of(*packs, &TextPack::is_readable)) {
    paths.merge(list_dictionary_files(directory));
  }
  return remove_other_files(tables_, directory, paths);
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
  return read_verified_row(tables_, shard_, *(*packs)[version / kPackVersionCount], version, row);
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
  const TextDictionaryPointer& dictionary = pack.get_dictionary();
  const bool is_first_user =
      dictionary && (pack_index == 0 || (*packs)[pack_index - 1]->get_dictionary() != dictionary);
  const auto is_header_intact = [&] {
    return pack.is_directory_intact() &&
           (!is_first_user ||
            are_dictionary_files_intact(get_pack_directory(tables_, shard_), dictionary->get_id()));
  };
  // The directory and the dictionary are in memory too, and a deleted file is still open, so a rewrite
  // repairs all three.
  if (pack.is_readable() && (pack.is_file_missing() || (begin == pack_range.begin &&
                                                        pack.get_text_count() > 0 && !is_header_intact()))) {
    const MutexLock lock(mutex_);
    packs_to_rewrite_.insert(pack_index);
  }
  if (begin == pack_range.begin) {
    DRIFTLESS_RETURN_IF_ERROR(verify_pack(tables_, shard_, pack));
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

Status TextStore::schedule_erasure() {
  const std::shared_ptr<const PackList> packs = get_packs();
  const auto keep_packed_versions = [&](std::vector<Version>& versions) {
    const TextPack& pack = *(*packs)[versions.front() / kPackVersionCount];
    std::erase_if(versions, [&](Version version) { return !pack.is_readable() || !pack.find_slot(version); });
    return Status();
  };
  const Result<std::vector<Version>> unreferenced_versions =
      list_unreferenced_versions(tables_, shard_, packs->size() * kPackVersionCount, keep_packed_versions);
  DRIFTLESS_RETURN_IF_ERROR(unreferenced_versions);
  if (!unreferenced_versions->empty()) {
    RowBatch batch(tables_);
    DRIFTLESS_RETURN_IF_ERROR(purge_texts(*unreferenced_versions, batch));
    DRIFTLESS_RETURN_IF_ERROR(batch.write());
  }
  set_tail_pack(nullptr, 0);
  std::set<uint64_t> pack_indexes = packs_with_purged_texts_;
  std::set<uint64_t> checked_ids;
  for (uint64_t pack_index = 0; pack_index < packs->size(); ++pack_index) {
    const TextDictionaryPointer& dictionary = (*packs)[pack_index]->get_dictionary();
    if (dictionary && checked_ids.insert(dictionary->get_id()).second) {
      DRIFTLESS_RETURN_IF_ERROR(check_dictionary(dictionary));
    }
    if (dictionary && !is_usable(dictionary)) {
      pack_indexes.insert(pack_index);
    }
  }
  const MutexLock lock(mutex_);
  packs_to_rewrite_.merge(pack_indexes);
  return {};
}

// Only before the first pack: later tails are a minority of the texts, and the load would compress each of
// its texts twice.
bool TextStore::is_load_tail_pack_due(Version last_version) const {
  return last_version >= std::max(kMinLoadTailVersion, load_tail_end_ + kLoadTailGrowthCount) &&
         last_version + 1 < kPackVersionCount;
}

Result<bool> TextStore::update_load_tail_pack(Version last_version) {
  return update_tail_pack(last_version).map([&](bool has_written) {
    load_tail_end_ = last_version + 1;
    return has_written;
  });
}

std::shared_ptr<const TextPack> TextStore::find_extendable_tail_pack() const {
  const MutexLock lock(mutex_);
  return tail_pack_ && tail_pack_->get_dictionary()->get_message().sample_count() >= kMinTailSampleCount
             ? tail_pack_
             : nullptr;
}

Result<bool> TextStore::update_tail_pack(Version last_version) {
  if (std::exchange(is_compressor_idle_, true)) {
    compressor_.reset();
  }
  const uint64_t pack_index = get_packs()->size();
  const Version begin = pack_index * kPackVersionCount;
  const Version end = last_version + 1;
  const Version copied_end = std::max(begin, tail_pack_end_);
  // The texts of a block are in memory, and a running load would soon replace their pack.
  Version slow_end = end;
  for (const std::shared_ptr<const BlockList> blocks = get_blocks(); const auto& block : *blocks) {
    slow_end -= std::ranges::count_if(
        block->get_rows(), [&](const auto& row) { return row.first >= copied_end && row.first < end; });
  }
  const std::shared_ptr<const TextPack> prefix = copied_end > begin ? find_extendable_tail_pack() : nullptr;
  // The last rows of a load complete its tail pack, however few they are.
  const Version min_growth_count =
      prefix && copied_end == load_tail_end_ ? 1 : std::max(kMinTailGrowthCount, (copied_end - begin) / 8);
  if (slow_end < copied_end + min_growth_count || end >= begin + kPackVersionCount ||
      tables_.find_scarce_free_bytes()) {
    return false;
  }
  const Result<TextDictionaryPointer> dictionary =
      prefix ? prefix->get_dictionary()
             : acquire_shared_dictionary(begin, end, std::bind_front(&TextStore::read_unpacked_group, this));
  DRIFTLESS_RETURN_IF_ERROR(dictionary);
  compressor_ = (*dictionary)->acquire_compressor();
  is_compressor_idle_ = false;
  TextRows frames;
  PassageRuns runs = prefix ? prefix->get_runs() : PassageRuns();
  const Version first_version = prefix ? copied_end : begin;
  for (Version version = first_version / kGroupVersionCount * kGroupVersionCount; version < end;
       version += kGroupVersionCount) {
    Result<TextRows> rows = read_unpacked_group(version);
    DRIFTLESS_RETURN_IF_ERROR(rows);
    // The prefix has the earlier versions, and later ones have been applied meanwhile.
    std::erase_if(*rows, [&](const auto& row) { return row.first < first_version || row.first >= end; });
    CompressedGroup group = compress_group(*compressor_, std::move(*rows));
    runs.add_runs(group.runs);
    std::ranges::move(group.frames, std::back_inserter(frames));
  }
  set_tail_pack(frames.empty() ? prefix
                               : TextPack::create_temporary(tables_, shard_, pack_index, *dictionary,
                                                            std::move(runs), prefix.get(), frames),
                end);
  return true;
}

void TextStore::set_tail_pack(std::shared_ptr<const TextPack> pack, Version end) {
  tail_pack_end_ = end;
  const MutexLock lock(mutex_);
  tail_pack_.swap(pack);  // Closes the old file outside the lock.
}

Result<TextRows> TextStore::read_unpacked_group(Version first_version) const {
  const std::shared_ptr<const BlockList> blocks = get_blocks();
  TextRows rows;
  RowCursor cursor(tables_, Table::kTexts, make_version_group_prefix(shard_, first_version));
  for (Version version = first_version; version < first_version + kGroupVersionCount; ++version) {
    if (const std::string* row = find_text_row(*blocks, version)) {
      rows.emplace_back(version, *row);
    } else if (cursor.advance_to_version(version)) {
      rows.emplace_back(version, cursor.get_value());
    }
  }
  return cursor.finish().map([&] { return std::move(rows); });
}

Result<TextRows> TextStore::read_live_group(Version first_version,
                                            const TextReplacements& replacements) const {
  TextRows rows;
  const auto add_row = [&](std::string_view key, std::string_view /*record*/) {
    const Version version = decode_trailing_number(key);
    const auto replacement = replacements.find(version);
    std::string row = replacement != replacements.end() ? replacement->second : "";
    Status status = replacement != replacements.end() ? Status() : read_intact_row(version, row);
    if (status && !row.empty()) {
      rows.emplace_back(version, std::move(row));
    }
    return status || is_text_damage(status.error()) ? Status() : status;
  };
  return visit_rows({tables_, Table::kRecords, make_version_group_prefix(shard_, first_version)}, add_row)
      .map([&] { return std::move(rows); });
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

bool TextStore::is_usable(const TextDictionaryPointer& dictionary) const {
  return dictionary && dictionary->get_symbols() != nullptr &&
         !erased_dictionary_ids_.contains(dictionary->get_id());
}

Status TextStore::check_dictionary(const TextDictionaryPointer& dictionary) {
  if (!is_usable(dictionary)) {
    return {};
  }
  return has_only_live_symbols(*dictionary, [&](Version version) { return read_live_group(version, {}); })
      .map([&](bool is_clean) {
        if (!is_clean) {
          erased_dictionary_ids_.insert(dictionary->get_id());
        }
      });
}

// Prefers the pack's own dictionary, and then that of the nearest earlier pack.
Result<TextDictionaryPointer> TextStore::choose_dictionary(uint64_t pack_index,
                                                           const TextReplacements& replacements,
                                                           bool may_train_rival) {
  const std::shared_ptr<const PackList> packs = get_packs();
  uint64_t end_index = std::min<uint64_t>(pack_index + 1, packs->size());
  while (end_index > 0 && !is_usable((*packs)[end_index - 1]->get_dictionary())) {
    --end_index;
  }
  Result<TextDictionaryPointer> dictionary =
      end_index > 0 ? (*packs)[end_index - 1]->get_dictionary() : nullptr;
  if (end_index <= pack_index && (may_train_rival || !*dictionary)) {
    dictionary = choose_pack_dictionary(
        pack_index, std::max<uint64_t>(pack_index + 1, packs->size()), *dictionary,
        [&](Version version) { return read_live_group(version, replacements); },
        // Searches wait for that apply, and all replicas train at the same pack.
        [&] { return is_pack_awaited_ && is_serving_searches(Clock::now()); });
    DRIFTLESS_RETURN_IF_ERROR(dictionary);
  }
  // A new dictionary has only live symbols, also if it equals one that has been erased.
  erased_dictionary_ids_.erase((*dictionary)->get_id());
  compressor_ = (*dictionary)->acquire_compressor();
  is_compressor_idle_ = false;
  return dictionary;
}

Status TextStore::create_pack(uint64_t pack_index, bool has_backlog) {
  const std::shared_ptr<const BlockList> blocks = get_blocks();
  // Small writes leave no blocks. They fill a pack slowly, and all replicas reach its end at once.
  const bool has_small_writes = blocks->empty();
  // A training takes seconds without a pause, and a later pack repeats the attempt.
  const Result<TextDictionaryPointer> dictionary =
      choose_dictionary(pack_index, {}, !(has_small_writes && Pacer::get_instance().is_limited()));
  DRIFTLESS_RETURN_IF_ERROR(dictionary);
  const auto writer = TextPackWriter::create(tables_, shard_, pack_index, *dictionary);
  DRIFTLESS_RETURN_IF_ERROR(writer);
  const Version begin = pack_index * kPackVersionCount;
  const Version end = begin + kPackVersionCount;
  std::vector<Result<CompressedGroup>> groups(kPackVersionCount / kGroupVersionCount);
  const size_t groups_per_thread = groups.size() / (has_backlog ? kMaxPackThreadCount : 1);
  run_in_parallel(groups.size(), groups_per_thread, [&](size_t first, size_t count) {
    for (size_t index = first; index < first + count; ++index) {
      groups[index] = read_unpacked_group(begin + index * kGroupVersionCount).map([&](TextRows rows) {
        return compress_group(*compressor_, std::move(rows));
      });
      if (has_small_writes && !has_backlog && !is_pack_awaited_) {
        pace_thread(WorkPriority::kDeferrable);
      }
    }
  });
  for (const Result<CompressedGroup>& group : groups) {
    DRIFTLESS_RETURN_IF_ERROR(group);
    (*writer)->add_runs(group->runs);
    for (const auto& [version, frame] : group->frames) {
      DRIFTLESS_RETURN_IF_ERROR((*writer)->append_stored_row(version, frame));
      tables_.count_written_bytes(frame.size());
    }
  }
  set_tail_pack(nullptr, 0);
  RowBatch batch(tables_);
  DRIFTLESS_RETURN_IF_ERROR(publish_pack(**writer, /*has_verified_rows=*/true, batch));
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
  const Result<proto::SupersededVersions> purged = read_purged_versions(pack_index);
  DRIFTLESS_RETURN_IF_ERROR(purged);
  std::vector<Version> purged_versions(purged->versions().begin(), purged->versions().end());
  std::ranges::sort(purged_versions);
  if ((*get_packs())[pack_index]->has_open_read_error()) {
    auto reopened = TextPack::open(tables_, shard_, pack_index);
    DRIFTLESS_RETURN_IF_ERROR(reopened);
    set_pack(pack_index, *reopened);
    DRIFTLESS_RETURN_IF_ERROR(
        check_dictionary((*reopened)->get_dictionary()));  // An erasure may wait for it.
  }
  const std::shared_ptr<const TextPack> pack = (*get_packs())[pack_index];
  if (!pack->is_readable() && replacements.empty()) {
    return make_error(ErrorCode::kUnavailable, "cannot read pack {} of shard {}", pack_index,
                      to_underlying(shard_));
  }
  // A repair does not trust the runs of the pack, which may be another history's.
  const bool keeps_rows = is_usable(pack->get_dictionary()) && replacements.empty();
  const Result<TextDictionaryPointer> dictionary =
      keeps_rows ? pack->get_dictionary() : choose_dictionary(pack_index, replacements);
  DRIFTLESS_RETURN_IF_ERROR(dictionary);
  const auto writer = TextPackWriter::create(tables_, shard_, pack_index, *dictionary);
  DRIFTLESS_RETURN_IF_ERROR(writer);
  DRIFTLESS_RETURN_IF_ERROR(keeps_rows ? copy_rows(*pack, purged_versions, **writer)
                                       : recompress_rows(*pack, purged_versions, replacements, **writer));
  // Otherwise a power loss could roll the database back to a state in which the dropped texts are live.
  if (std::exchange(has_unsynced_purge_, false) || !replacements.empty()) {
    DRIFTLESS_RETURN_IF_ERROR(tables_.sync());
  }
  RowBatch batch(tables_);
  DRIFTLESS_RETURN_IF_ERROR(publish_pack(**writer, pack->is_verified(), batch));
  if (pack->has_damaged_texts()) {
    (*get_packs())[pack_index]->check_rows(pack_index * kPackVersionCount,
                                           (pack_index + 1) * kPackVersionCount);
  }
  packs_with_purged_texts_.erase(pack_index);
  return batch.write();
}

Status TextStore::copy_rows(const TextPack& pack, std::span<const Version> purged_versions,
                            TextPackWriter& writer) {
  writer.add_runs(pack.get_runs());
  for (size_t slot = 0; slot < pack.get_text_count(); ++slot) {
    if (const Version version = pack.get_version(slot);
        !std::ranges::binary_search(purged_versions, version)) {
      DRIFTLESS_RETURN_IF_ERROR(check_read_status(version, writer.copy_row(pack, slot)));
    }
  }
  return {};
}

Status TextStore::recompress_rows(const TextPack& pack, std::span<const Version> purged_versions,
                                  const TextReplacements& replacements, TextPackWriter& writer) {
  TextRows rows;
  const auto write_rows = [&]() -> Status {
    const CompressedGroup group = compress_group(*compressor_, std::exchange(rows, {}));
    writer.add_runs(group.runs);
    for (const auto& [version, frame] : group.frames) {
      DRIFTLESS_RETURN_IF_ERROR(writer.append_stored_row(version, frame));
    }
    return {};
  };
  const Version begin = writer.get_pack_index() * kPackVersionCount;
  for (Version version = begin; version < begin + kPackVersionCount; ++version) {
    DRIFTLESS_RETURN_IF_ERROR(version % kGroupVersionCount == 0 ? write_rows() : Status());
    if (std::ranges::binary_search(purged_versions, version)) {
      continue;
    }
    if (const auto replacement = replacements.find(version); replacement != replacements.end()) {
      if (!replacement->second.empty()) {
        rows.emplace_back(*replacement);
      }
    } else if (const std::optional<size_t> slot = pack.find_slot(version)) {
      std::optional<std::string_view> content;
      const Status status = pack.read_stored_row(*slot, content);
      if (std::string row; status && pack.decode_row(version, *content, row)) {
        rows.emplace_back(version, std::move(row));
      } else if (content && (status || is_text_damage(status.error()))) {
        DRIFTLESS_RETURN_IF_ERROR(write_rows());
        DRIFTLESS_RETURN_IF_ERROR(writer.append_stored_row(version, *content, /*is_damaged=*/true));
      } else {
        DRIFTLESS_RETURN_IF_ERROR(check_read_status(version, status));
      }
    }
  }
  return write_rows();
}

Status TextStore::check_read_status(Version version, Status status) {
  if (status || !is_text_damage(status.error())) {
    return status;
  }
  has_unsynced_purge_ = true;
  return is_live(version).and_then([&](bool is_version_live) { return is_version_live ? status : Status(); });
}

Status TextStore::publish_pack(TextPackWriter& writer, bool has_verified_rows, RowBatch& batch) {
  DRIFTLESS_RETURN_IF_ERROR(writer.finish());
  const uint64_t pack_index = writer.get_pack_index();
  if (const auto packs = get_packs(); pack_index < packs->size() && (*packs)[pack_index]->has_patch()) {
    DRIFTLESS_RETURN_IF_ERROR(tables_.check_status(
        rocksdb::Env::Default()->DeleteFile(get_patch_path(tables_, shard_, pack_index))));
    DRIFTLESS_RETURN_IF_ERROR(tables_.sync_directory(get_pack_directory(tables_, shard_)));
  }
  auto pack = TextPack::open(tables_, shard_, pack_index);
  if (pack && (*pack)->has_open_read_error()) {
    pack = TextPack::open(tables_, shard_, pack_index);
  }
  DRIFTLESS_RETURN_IF_ERROR(pack);
  if (!(*pack)->is_readable()) {
    const std::string message =
        fmt::format("cannot read back pack {} of shard {}", pack_index, to_underlying(shard_));
    // A read error proves no damage, so the node only reopens its database.
    return (*pack)->has_open_read_error() ? tables_.check_status(rocksdb::Status::IOError(message))
                                          : tables_.report_corruption(message);
  }
  if (has_verified_rows) {
    (*pack)->mark_verified();
  }
  DRIFTLESS_RETURN_IF_ERROR(verify_pack(tables_, shard_, **pack));
  put_pack_stamp(shard_, **pack, batch);
  batch.put(Table::kState, make_pack_key(shard_, pack_index), "");
  const std::shared_ptr<const PackList> old_packs = get_packs();
  set_pack(pack_index, *pack);
  if (pack_index < old_packs->size()) {
    DRIFTLESS_RETURN_IF_ERROR(remove_unused_files());
  }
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
