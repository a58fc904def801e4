#include "storage/texts/text_pack.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/statfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <numeric>
#include <span>
#include <utility>

#include "common/compression.h"
#include "common/hash.h"
#include "storage/database_files.h"
#include "storage/texts/dictionary_files.h"

namespace driftless {
namespace {

// The last block holds the size of the directory's block.
constexpr size_t kFooterBytes = sizeof(uint64_t) + kDirectoryChecksumBytes;
constexpr const char* kPackRootName = "texts";
constexpr const char* kPatchExtension = "patch";

// Returns the flags of preadv2 for a read that must not wait for a disk. tmpfs has none, and refuses
// RWF_NOWAIT.
int choose_cached_read_flags(const std::string& directory) {
  struct statfs file_system = {};
  return statfs(directory.c_str(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC ? 0 : RWF_NOWAIT;
}

bool is_path_missing(const std::string& path) {
  return access(path.c_str(), F_OK) != 0 && errno == ENOENT;
}

bool decode_pack_rows(const proto::PackDirectory& directory, proto::PackRows& rows) {
  if (directory.format_version() >= kPackFormatVersion) {
    const Result<std::string> bytes = decompress_bytes(directory.rows());
    return bytes && rows.ParseFromString(*bytes);
  }
  for (uint32_t end = 0; const uint32_t relative_version : directory.legacy_relative_versions()) {
    rows.add_version_gaps(relative_version - std::exchange(end, relative_version + 1));
  }
  *rows.mutable_block_sizes() = directory.legacy_block_sizes();
  return true;
}

}  // namespace

std::filesystem::path get_pack_root(const Tables& tables) {
  return std::filesystem::path(tables.get_database().GetName()) / kPackRootName;
}

std::filesystem::path get_pack_directory(const std::filesystem::path& database_directory, ShardId shard) {
  return database_directory / kPackRootName / std::to_string(to_underlying(shard));
}

std::string get_pack_name(uint64_t pack_index) {
  return fmt::format("{:06}.pack", pack_index);
}

std::filesystem::path get_pack_directory(const Tables& tables, ShardId shard) {
  return get_pack_directory(tables.get_database().GetName(), shard);
}

std::filesystem::path get_pack_path(const Tables& tables, ShardId shard, uint64_t pack_index) {
  return get_pack_directory(tables, shard) / get_pack_name(pack_index);
}

std::filesystem::path get_patch_path(const Tables& tables, ShardId shard, uint64_t pack_index) {
  return get_pack_path(tables, shard, pack_index).replace_extension(kPatchExtension);
}

void link_pack_files(const Tables& tables, ShardId shard, const std::filesystem::path& source_directory) {
  const auto link_file = [&](const std::filesystem::path& name) {
    const std::filesystem::path path = get_pack_directory(tables, shard) / name;
    const std::filesystem::path link_path = path.string() + ".tmp";
    std::error_code error;
    if (create_hard_link(source_directory / name, link_path, error); !error) {
      rename(link_path, path, error);
    }
    return !error;
  };
  if (std::ranges::all_of(list_dictionary_files(source_directory),
                          [&](const std::filesystem::path& path) { return link_file(path.filename()); })) {
    for (uint64_t pack_index = 0; link_file(get_pack_name(pack_index));) {
      ++pack_index;
    }
  }
}

Status remove_other_files(const Tables& tables, const std::filesystem::path& directory,
                          const std::set<std::filesystem::path>& kept_paths) {
  std::vector<std::string> names;
  if (const rocksdb::Status status = rocksdb::Env::Default()->GetChildren(directory, &names);
      !status.IsNotFound()) {
    DRIFTLESS_RETURN_IF_ERROR(tables.check_status(status));
  }
  std::erase_if(names, [&](const std::string& name) { return kept_paths.contains(directory / name); });
  for (const std::string& name : names) {
    if (const std::error_code error =
            remove_database_entry(tables.get_database().GetName(), directory / name)) {
      return tables.check_status(rocksdb::Status::IOError((directory / name).string(), error.message()));
    }
  }
  return names.empty() ? Status() : tables.sync_directory(directory);
}

bool is_text_damage(const Error& error) {
  return error.code == ErrorCode::kUnavailable;
}

TextPack::TextPack(const Tables* tables, ShardId shard, uint64_t pack_index, std::string path)
    : tables_(tables),
      shard_(shard),
      first_version_(pack_index * kPackVersionCount),
      cached_read_flags_(tables == nullptr ? 0 : choose_cached_read_flags(tables->get_database().GetName())),
      file_(std::move(path)) {}

Result<std::shared_ptr<const TextPack>> TextPack::open(const Tables& tables, ShardId shard,
                                                       uint64_t pack_index) {
  auto pack = open_file(&tables, shard, pack_index, get_pack_path(tables, shard, pack_index));
  DRIFTLESS_RETURN_IF_ERROR(pack);
  DRIFTLESS_RETURN_IF_ERROR((*pack)->load_patch());
  return pack;
}

Result<std::shared_ptr<const TextPack>> TextPack::open_detached(const std::filesystem::path& path,
                                                                ShardId shard, uint64_t pack_index) {
  return open_file(nullptr, shard, pack_index, path).and_then([](const auto& pack) {
    return pack->load_patch().map([&] { return pack; });
  });
}

Status TextPack::check_status(const rocksdb::Status& status) const {
  if (tables_ != nullptr) {
    return tables_->check_status(status);
  }
  return status.ok() ? Status() : make_error(ErrorCode::kIoError, "{}", status.ToString());
}

Result<std::shared_ptr<const TextPack>> TextPack::open_patch() const {
  const uint64_t pack_index = first_version_ / kPackVersionCount;
  const std::string path = std::filesystem::path(file_.get_path()).replace_extension(kPatchExtension);
  if (is_path_missing(path)) {
    return nullptr;
  }
  return open_file(tables_, shard_, pack_index, path);
}

Status TextPack::load_patch() const {
  const auto patch = open_patch();
  DRIFTLESS_RETURN_IF_ERROR(patch);
  if (!*patch) {
    return {};
  }
  has_patch_ = true;
  const std::shared_ptr<const TextCompressor> compressor =
      dictionary_ ? dictionary_->acquire_compressor() : nullptr;
  std::string row;
  for (size_t slot = 0; slot < (*patch)->get_text_count(); ++slot) {
    if (const Version version = (*patch)->get_version(slot); (*patch)->read_row(version, row)) {
      const std::string_view stored_row = runs_.strip_row(version, row);
      const MutexLock lock(mutex_);
      patched_rows_.try_emplace(version, compressor ? compressor->compress_row(stored_row) : stored_row);
      damaged_versions_.erase(version);
    }
  }
  return {};
}

Result<std::shared_ptr<const TextPack>> TextPack::open_file(const Tables* tables, ShardId shard,
                                                            uint64_t pack_index, std::string path) {
  std::shared_ptr<TextPack> pack(new TextPack(tables, shard, pack_index, std::move(path)));
  proto::PackDirectory directory;
  proto::PackRows rows;
  const rocksdb::Status status = pack->load_directory(directory, rows);
  if (status.IsCorruption() || status.IsTryAgain()) {
    spdlog::error("cannot read any text of a pack: {}", status.ToString());
    pack->is_readable_ = false;
    pack->has_open_read_error_ = status.IsTryAgain();
    pack->has_damaged_texts_ = true;
    for (size_t slot = 0; slot < kPackVersionCount; ++slot) {
      pack->offsets_.append_block(0);
    }
    return pack;
  }
  DRIFTLESS_RETURN_IF_ERROR(pack->check_status(status));
  if (directory.format_version() > kPackFormatVersion) {
    return make_error(ErrorCode::kInvalidArgument, "format version mismatch in {}: expected={}, actual={}",
                      pack->file_.get_path(), kPackFormatVersion, directory.format_version());
  }
  if (rows.version_gaps_size() != kPackVersionCount) {
    pack->relative_versions_.reserve(rows.version_gaps_size());
    for (uint32_t end = 0; const uint32_t gap : rows.version_gaps()) {
      pack->relative_versions_.push_back(std::exchange(end, end + gap + 1) + gap);
    }
  }
  pack->runs_ = PassageRuns(rows.runs());
  pack->offsets_.reserve(rows.block_sizes_size());
  for (const uint32_t size_bytes : rows.block_sizes()) {
    pack->offsets_.append_block(size_bytes);
  }
  pack->checksum_bytes_ =
      directory.format_version() < kPackFormatVersion ? kDirectoryChecksumBytes : kTextChecksumBytes;
  pack->has_damaged_texts_ = std::ranges::count(rows.block_sizes(), pack->checksum_bytes_) > 0;
  if (pack->get_text_count() == 0) {
    pack->file_.close_file();
    pack->stamp_time_ns_ = 0;
  }
  return pack;
}

std::shared_ptr<const TextPack> TextPack::create_temporary(const Tables& tables, ShardId shard,
                                                           uint64_t pack_index,
                                                           TextDictionaryPointer dictionary, PassageRuns runs,
                                                           const TextPack* prefix, const TextRows& frames) {
  std::shared_ptr<TextPack> pack(
      new TextPack(&tables, shard, pack_index, get_pack_path(tables, shard, pack_index)));
  pack->is_temporary_ = true;
  pack->dictionary_ = std::move(dictionary);
  pack->runs_ = std::move(runs);
  std::string blocks;
  if (prefix != nullptr) {
    // The blocks keep their checksums, so a damaged one stays detectable.
    blocks.resize(prefix->offsets_.get_offset(prefix->get_text_count()));
    if (std::cmp_not_equal(pread(prefix->file_.get_descriptor(), blocks.data(), blocks.size(), 0),
                           blocks.size())) {
      return nullptr;
    }
    pack->offsets_ = prefix->offsets_;
    pack->relative_versions_ = prefix->relative_versions_;
  }
  pack->offsets_.reserve(pack->get_text_count() + frames.size());
  pack->relative_versions_.reserve(pack->get_text_count() + frames.size());
  for (const auto& [version, frame] : frames) {
    append_checked_block(blocks, frame, version, kTextChecksumBytes);
    pack->offsets_.append_block(frame.size() + kTextChecksumBytes);
    pack->relative_versions_.push_back(version % kPackVersionCount);
  }
  return pack->file_.create_unnamed_file(tables.get_database().GetName(), blocks) ? pack : nullptr;
}

rocksdb::Status TextPack::load_directory(proto::PackDirectory& directory, proto::PackRows& rows) {
  rocksdb::Status status = file_.open_file();
  stamp_time_ns_ = read_modification_time_ns();
  status = status.ok() ? read_directory(directory, rows) : status;
  stamp_ = hash_bytes(directory.SerializeAsString(), stamp_time_ns_);
  if (!status.ok() || directory.format_version() > kPackFormatVersion) {
    return status;
  }
  if (directory.has_legacy_dictionary()) {
    dictionary_ = TextDictionary::load(directory.legacy_dictionary());
    return dictionary_ ? status : rocksdb::Status::Corruption(file_.get_path(), "invalid dictionary");
  }
  return directory.has_dictionary_id()
             ? read_dictionary(std::filesystem::path(file_.get_path()).parent_path(),
                               directory.dictionary_id(), dictionary_)
             : status;
}

rocksdb::Status TextPack::read_directory(proto::PackDirectory& directory, proto::PackRows& rows) const {
  const uint64_t file_size = file_.get_size();
  const uint64_t footer_offset = file_size - std::min(file_size, kFooterBytes);
  std::string_view content;
  rocksdb::Status status = file_.read_block(footer_offset, kFooterBytes, 0, kDirectoryChecksumBytes, content);
  if (!status.ok()) {
    return status;
  }
  const uint64_t offset = footer_offset - std::min(footer_offset, decode_trailing_number(content));
  status = file_.read_block(offset, footer_offset - offset, 0, kDirectoryChecksumBytes, content);
  const bool is_parsed =
      status.ok() && directory.ParseFromArray(content.data(), static_cast<int>(content.size()));
  if (!status.ok() || (is_parsed && directory.format_version() > kPackFormatVersion)) {
    return status;
  }
  if (!is_parsed || ShardId{directory.shard()} != shard_ ||
      directory.pack_index() != first_version_ / kPackVersionCount || !decode_pack_rows(directory, rows) ||
      rows.block_sizes_size() != rows.version_gaps_size() ||
      std::accumulate(rows.block_sizes().begin(), rows.block_sizes().end(), uint64_t{0}) != offset) {
    return rocksdb::Status::Corruption(fmt::format("{} has the directory of another pack", file_.get_path()));
  }
  return status;
}

bool TextPack::is_directory_intact() const {
  proto::PackDirectory directory;
  proto::PackRows rows;
  return read_directory(directory, rows).ok();
}

bool TextPack::is_file_missing() const {
  return is_path_missing(file_.get_path());
}

void TextPack::mark_verified(std::optional<int64_t> modification_time_ns) const {
  verified_time_ns_ = modification_time_ns.value_or(stamp_time_ns_);
}

bool TextPack::is_verified() const {
  return is_temporary_ || (!has_patch_ && read_modification_time_ns() == verified_time_ns_);
}

std::vector<Version> TextPack::list_versions() const {
  std::vector<Version> versions(get_text_count());
  for (size_t slot = 0; slot < versions.size(); ++slot) {
    versions[slot] = get_version(slot);
  }
  return versions;
}

std::optional<size_t> TextPack::find_slot(Version version) const {
  // Each missing text moves the later ones down by one slot, so a nearly full pack needs little search.
  const size_t relative_version = version - first_version_;
  if (relative_versions_.empty()) {
    return get_text_count() > 0 ? std::optional(relative_version) : std::nullopt;
  }
  const size_t missing_count = relative_versions_.back() + 1 - get_text_count();
  const size_t end_slot = std::min(relative_version + 1, get_text_count());
  const size_t begin_slot = std::min(relative_version - std::min(relative_version, missing_count), end_slot);
  const std::span candidates(relative_versions_.data() + begin_slot, end_slot - begin_slot);
  const auto found = std::ranges::lower_bound(candidates, relative_version);
  if (found == candidates.end() || *found != relative_version) {
    return std::nullopt;
  }
  return begin_slot + (found - candidates.begin());
}

Status TextPack::read_row(Version version, std::string& row) const {
  const std::optional<size_t> slot = find_slot(version);
  if (!slot) {
    row.clear();
    return {};
  }
  std::optional<std::string_view> content;
  DRIFTLESS_RETURN_IF_ERROR(read_stored_row(*slot, content));
  return decode_row(version, *content, row) ? Status() : report_damage(version, "cannot decompress it");
}

tl::unexpected<Error> TextPack::report_damage(Version version, std::string_view cause) const {
  auto error = make_error(ErrorCode::kUnavailable, "the text of version {} in shard {} is damaged: {}",
                          version, to_underlying(shard_), cause);
  if (!has_damaged_texts_.exchange(true)) {
    spdlog::error("{}: {}", file_.get_path(), error.value().message);
  }
  const MutexLock lock(mutex_);
  damaged_versions_.insert(version);
  return error;
}

void TextPack::check_rows(Version begin, Version end) const {
  std::optional<std::string_view> content;
  for (Version version = begin; version < end; ++version) {
    if (const std::optional<size_t> slot = find_slot(version)) {
      std::ignore = read_stored_row(*slot, content);
    }
  }
}

std::vector<Version> TextPack::list_damaged_versions() const {
  const MutexLock lock(mutex_);
  return {damaged_versions_.begin(), damaged_versions_.end()};
}

void TextPack::prefetch_row(Version version) const {
  if (const std::optional<size_t> slot = find_slot(version); slot && is_readable_) {
    posix_fadvise(file_.get_descriptor(), static_cast<off_t>(offsets_.get_offset(*slot)),
                  static_cast<off_t>(offsets_.get_size_bytes(*slot)), POSIX_FADV_WILLNEED);
  }
}

bool TextPack::decode_row(Version version, std::string_view content, std::string& row) const {
  thread_local std::string stored_form;
  if (dictionary_ && !dictionary_->decompress_row(content, stored_form)) {
    return false;
  }
  runs_.restore_row(version, dictionary_ ? stored_form : content, row);
  return true;
}

Status TextPack::read_stored_row(size_t slot, std::optional<std::string_view>& content) const {
  const Version version = get_version(slot);
  if (!is_readable_) {
    content = has_open_read_error_ ? std::nullopt : std::optional(std::string_view());
    return read_patched_row(version, "its pack cannot be read", content);
  }
  const rocksdb::Status status = file_.read_block(offsets_.get_offset(slot), offsets_.get_size_bytes(slot),
                                                  version, checksum_bytes_, content.emplace());
  if (status.IsTryAgain()) {
    content.reset();
  }
  if (status.IsCorruption() || status.IsTryAgain()) {
    return read_patched_row(version, status.getState(), content);
  }
  return check_status(status);
}

Status TextPack::read_intact_row(Version version, std::string& row) const {
  row.clear();
  const std::optional<size_t> slot = find_slot(version);
  if (!slot) {
    return {};
  }
  std::optional<std::string_view> content;
  if (const Status status = read_stored_row(*slot, content); !status) {
    return content && is_text_damage(status.error()) ? Status() : status;
  }
  if (!decode_row(version, *content, row)) {
    row.clear();
  }
  return {};
}

Status TextPack::read_patched_row(Version version, std::string_view damage_cause,
                                  std::optional<std::string_view>& content) const {
  MutexLock lock(mutex_);
  if (const auto row = patched_rows_.find(version); row != patched_rows_.end()) {
    content = row->second;
    return {};
  }
  lock.unlock();
  return report_damage(version, damage_cause);
}

// Takes a batch of rows through each stage in turn, so that their cache misses overlap and the code of the
// stage stays in the cache.
class TextPack::CachedRowReader {
 public:
  void add_row(const TextPack& pack, size_t slot, size_t index, PassageRowVisitor visitor) {
    constexpr size_t kMaxBatchBytes = size_t{64} << 10;
    if (batch_bytes_ > kMaxBatchBytes) {
      visit_batch(visitor);
    }
    const size_t size_bytes = pack.offsets_.get_size_bytes(slot);
    rows_.push_back({&pack, slot, index, batch_bytes_, size_bytes});
    batch_bytes_ += size_bytes;
  }

  void visit_batch(PassageRowVisitor visitor) {
    buffer_.resize(std::max(buffer_.size(), std::exchange(batch_bytes_, 0)));
    intact_rows_.clear();
    for (size_t begin = 0, end = 1; begin < rows_.size(); ++end) {
      if (end == rows_.size() || rows_[end].pack != rows_[begin].pack ||
          rows_[end].slot != rows_[end - 1].slot + 1) {
        read_adjacent_rows(std::span(rows_).subspan(begin, end - begin));
        begin = end;
      }
    }
    const TextPack* previous_pack = nullptr;
    bool is_verified = false;
    for (const auto& [row, content] : intact_rows_) {
      if (std::exchange(previous_pack, row->pack) != row->pack) {
        is_verified = row->pack->is_verified();
      }
      if (is_verified && row->pack->decode_row(row->pack->get_version(row->slot), content, whole_row_)) {
        visitor(row->index, whole_row_);
      }
    }
    rows_.clear();
  }

 private:
  struct Row {
    const TextPack* pack;
    size_t slot;
    size_t index;   // For the visitor.
    size_t offset;  // In buffer_.
    size_t size_bytes;
  };

  void read_adjacent_rows(std::span<const Row> rows) {
    const TextPack& pack = *rows[0].pack;
    const iovec destination{&buffer_[rows[0].offset],
                            rows.back().offset + rows.back().size_bytes - rows[0].offset};
    const ssize_t read_bytes =
        preadv2(pack.file_.get_descriptor(), &destination, 1,
                static_cast<off_t>(pack.offsets_.get_offset(rows[0].slot)), pack.cached_read_flags_);
    if (static std::atomic_flag has_warned;
        read_bytes < 0 && errno == EOPNOTSUPP && !has_warned.test_and_set()) {
      spdlog::warn(
          "the file system of {} does not support RWF_NOWAIT, so searches read their texts more slowly",
          pack.file_.get_path());
    }
    for (const Row& row : rows) {
      const auto block = std::string_view(buffer_).substr(row.offset, row.size_bytes);
      if (std::cmp_less_equal(row.offset + row.size_bytes - rows[0].offset, read_bytes) &&
          is_block_intact(block, pack.get_version(row.slot), pack.checksum_bytes_)) {
        pack.runs_.prefetch_fields(pack.get_version(row.slot));
        intact_rows_.emplace_back(&row, get_block_content(block, pack.checksum_bytes_));
      }
    }
  }

  std::vector<Row> rows_;
  size_t batch_bytes_ = 0;
  std::string buffer_;
  std::vector<std::pair<const Row*, std::string_view>> intact_rows_;
  std::string whole_row_;
};

void TextPack::visit_cached_rows(std::span<const std::shared_ptr<const TextPack>> packs,
                                 std::span<const Version> versions, PassageRowVisitor visitor) {
  const Version first_version = packs.empty() ? 0 : packs.front()->first_version_;
  const auto find_pack = [&](Version version) {
    const uint64_t index = (version - first_version) / kPackVersionCount;  // Wraps for an earlier version.
    return index < packs.size() ? packs[index].get() : nullptr;
  };
  for (const Version version : versions) {
    if (const TextPack* pack = find_pack(version)) {
      __builtin_prefetch(&pack->file_);
      __builtin_prefetch(&pack->first_version_);
      __builtin_prefetch(&pack->offsets_);
      __builtin_prefetch(&pack->runs_);
      __builtin_prefetch(&pack->is_readable_);
    }
  }
  for (const Version version : versions) {
    if (const TextPack* pack = find_pack(version)) {
      // The row is in or near this slot, unless the pack has many gaps.
      const size_t slot = std::min(version % kPackVersionCount, pack->get_text_count());
      pack->offsets_.prefetch_offset(slot);
      pack->runs_.prefetch_run(version);
      if (!pack->relative_versions_.empty()) {
        __builtin_prefetch(pack->relative_versions_.data() + slot);
        __builtin_prefetch(&pack->relative_versions_.back());
      }
    }
  }
  thread_local CachedRowReader reader;
  for (size_t index = 0; index < versions.size(); ++index) {
    const TextPack* pack = find_pack(versions[index]);
    if (const std::optional<size_t> slot =
            pack != nullptr ? pack->find_slot(versions[index]) : std::nullopt) {
      reader.add_row(*pack, *slot, index, visitor);
    }
  }
  reader.visit_batch(visitor);
}

}  // namespace driftless
