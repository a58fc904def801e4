#include "storage/texts/text_pack.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/statfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <numeric>
#include <span>
#include <utility>

#include "common/hash.h"
#include "storage/database_files.h"

namespace driftless {
namespace {

// The last block holds the size of the directory's block.
constexpr size_t kFooterBytes = sizeof(uint64_t) + kBlockChecksumBytes;
constexpr const char* kPackRootName = "texts";
constexpr const char* kPatchExtension = "patch";

// A missing file is damage. EIO, a bad sector or a transient fault, becomes TryAgain: it fails the same reads
// as damage does, but the bytes may be intact. Other errors, such as the limit of open files, fail the
// database.
rocksdb::Status convert_errno(const std::string& path) {
  switch (errno) {
    case ENOENT:
      return rocksdb::Status::Corruption(path, strerror(errno));
    case EIO:
      return rocksdb::Status::TryAgain(path, strerror(errno));
    default:
      return rocksdb::Status::IOError(path, strerror(errno));
  }
}

// Returns the flags of preadv2 for a read that must not wait for a disk. tmpfs has none, and refuses
// RWF_NOWAIT.
int choose_cached_read_flags(const std::string& directory) {
  struct statfs file_system = {};
  return statfs(directory.c_str(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC ? 0 : RWF_NOWAIT;
}

bool is_path_missing(const std::string& path) {
  return access(path.c_str(), F_OK) != 0 && errno == ENOENT;
}

std::string_view get_block_content(std::string_view block) {
  return block.substr(0, block.size() - std::min(block.size(), kBlockChecksumBytes));
}

bool is_block_intact(std::string_view block, uint64_t seed) {
  return block.size() > kBlockChecksumBytes &&
         hash_bytes(get_block_content(block), seed) == decode_trailing_number(block);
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

void append_checked_block(std::string& output, std::string_view content, uint64_t seed) {
  output.append(content).append(Key().append(hash_bytes(content, seed)).view());
}

TextPack::TextPack(const Tables* tables, ShardId shard, uint64_t pack_index, std::string path)
    : tables_(tables),
      shard_(shard),
      first_version_(pack_index * kPackVersionCount),
      path_(std::move(path)),
      cached_read_flags_(tables == nullptr ? 0 : choose_cached_read_flags(tables->get_database().GetName())) {
}

TextPack::~TextPack() {
  close(descriptor_);
}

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
  const std::string path = std::filesystem::path(path_).replace_extension(kPatchExtension);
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
  std::optional<TextCompressor> compressor;
  if (dictionary_) {
    compressor.emplace(*dictionary_);
  }
  std::string row;
  for (size_t slot = 0; slot < (*patch)->get_text_count(); ++slot) {
    if (const Version version = (*patch)->get_version(slot); (*patch)->read_row(version, row)) {
      const std::string_view stored_row = metadata_runs_.remove_field(version, row);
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
  const rocksdb::Status status = pack->load_directory(directory);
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
                      pack->path_, kPackFormatVersion, directory.format_version());
  }
  if (directory.relative_versions_size() != kPackVersionCount) {
    pack->relative_versions_.assign(directory.relative_versions().begin(),
                                    directory.relative_versions().end());
  }
  pack->metadata_runs_ = MetadataRuns(directory.metadata_runs());
  pack->offsets_.reserve(directory.block_sizes_size());
  for (const uint32_t size_bytes : directory.block_sizes()) {
    pack->offsets_.append_block(size_bytes);
  }
  pack->has_damaged_texts_ = std::ranges::count(directory.block_sizes(), kBlockChecksumBytes) > 0;
  if (pack->get_text_count() == 0) {
    close(std::exchange(pack->descriptor_, -1));
  }
  return pack;
}

std::shared_ptr<const TextPack> TextPack::create_temporary(const Tables& tables, ShardId shard,
                                                           uint64_t pack_index,
                                                           TextDictionaryPointer dictionary,
                                                           const TextFrames& frames) {
  std::shared_ptr<TextPack> pack(
      new TextPack(&tables, shard, pack_index, get_pack_path(tables, shard, pack_index)));
  pack->dictionary_ = std::move(dictionary);
  pack->offsets_.reserve(frames.size());
  pack->relative_versions_.reserve(frames.size());
  std::string blocks;
  for (const auto& [version, frame] : frames) {
    append_checked_block(blocks, frame, version);
    pack->offsets_.append_block(frame.size() + kBlockChecksumBytes);
    pack->relative_versions_.push_back(version % kPackVersionCount);
  }
  pack->descriptor_ =
      ::open(tables.get_database().GetName().c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, S_IRUSR | S_IWUSR);
  return write(pack->descriptor_, blocks.data(), blocks.size()) == std::ssize(blocks) ? pack : nullptr;
}

rocksdb::Status TextPack::load_directory(proto::PackDirectory& directory) {
  descriptor_ = ::open(path_.c_str(), O_RDONLY | O_CLOEXEC);
  rocksdb::Status status = descriptor_ < 0 ? convert_errno(path_) : read_directory(directory);
  if (!status.ok() || !directory.has_dictionary() || directory.format_version() > kPackFormatVersion) {
    return status;
  }
  dictionary_ = TextDictionary::load(directory.dictionary());
  return dictionary_ ? status : rocksdb::Status::Corruption(path_, "invalid dictionary");
}

rocksdb::Status TextPack::read_directory(proto::PackDirectory& directory) const {
  const auto file_size = static_cast<uint64_t>(lseek(descriptor_, 0, SEEK_END));
  const uint64_t footer_offset = file_size - std::min(file_size, kFooterBytes);
  std::string_view content;
  if (rocksdb::Status status = read_block(footer_offset, kFooterBytes, 0, content); !status.ok()) {
    return status;
  }
  const uint64_t offset = footer_offset - std::min(footer_offset, decode_trailing_number(content));
  if (rocksdb::Status status = read_block(offset, footer_offset - offset, 0, content); !status.ok()) {
    return status;
  }
  if (!directory.ParseFromArray(content.data(), static_cast<int>(content.size())) ||
      ShardId{directory.shard()} != shard_ || directory.pack_index() != first_version_ / kPackVersionCount ||
      directory.block_sizes_size() != directory.relative_versions_size() ||
      std::accumulate(directory.block_sizes().begin(), directory.block_sizes().end(), uint64_t{0}) !=
          offset) {
    return rocksdb::Status::Corruption(fmt::format("{} has the directory of another pack", path_));
  }
  return rocksdb::Status::OK();
}

bool TextPack::is_file_missing() const {
  return is_path_missing(path_);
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
    spdlog::error("{}: {}", path_, error.value().message);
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
    posix_fadvise(descriptor_, static_cast<off_t>(offsets_.get_offset(*slot)),
                  static_cast<off_t>(offsets_.get_size_bytes(*slot)), POSIX_FADV_WILLNEED);
  }
}

bool TextPack::decode_row(Version version, std::string_view content, std::string& row) const {
  if (!dictionary_) {
    row = content;
  } else if (!dictionary_->decompress_row(content, row)) {
    return false;
  }
  row.append(metadata_runs_.find_field(version));
  return true;
}

Status TextPack::read_stored_row(size_t slot, std::optional<std::string_view>& content) const {
  const Version version = get_version(slot);
  if (!is_readable_) {
    content = has_open_read_error_ ? std::nullopt : std::optional(std::string_view());
    return read_patched_row(version, "its pack cannot be read", content);
  }
  const rocksdb::Status status =
      read_block(offsets_.get_offset(slot), offsets_.get_size_bytes(slot), version, content.emplace());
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

rocksdb::Status TextPack::read_block(uint64_t offset, size_t size_bytes, uint64_t seed,
                                     std::string_view& content) const {
  thread_local std::string buffer;
  buffer.resize(std::max(buffer.size(), size_bytes));
  // A read that reaches a bad sector is short, and only the next one fails.
  size_t read_bytes = 0;
  for (ssize_t step_bytes = 1; step_bytes > 0 && read_bytes < size_bytes; read_bytes += step_bytes) {
    step_bytes = pread(descriptor_, &buffer[read_bytes], size_bytes - read_bytes,
                       static_cast<off_t>(offset + read_bytes));
    if (step_bytes < 0) {
      return convert_errno(path_);
    }
  }
  const std::string_view block(buffer.data(), read_bytes);
  content = get_block_content(block);
  if (block.size() != size_bytes || !is_block_intact(block, seed)) {
    return rocksdb::Status::Corruption(
        fmt::format("checksum mismatch in {}: offset={}, size={}", path_, offset, size_bytes));
  }
  return rocksdb::Status::OK();
}

// Takes a batch of rows through each stage in turn, so that their cache misses overlap and the code of the
// stage stays in the cache.
class TextPack::CachedRowReader {
 public:
  void add_row(const TextPack& pack, size_t slot, size_t index, PassageRowVisitor visitor) {
    constexpr size_t kMaxBatchBytes = size_t{64} << 10;
    if (!rows_.empty() && (batch_bytes_ > kMaxBatchBytes || rows_[0].pack->dictionary_ != pack.dictionary_)) {
      visit_batch(visitor);
    }
    const size_t size_bytes = pack.offsets_.get_size_bytes(slot);
    const std::string_view metadata_field = pack.metadata_runs_.find_field(pack.get_version(slot));
    __builtin_prefetch(metadata_field.data());
    rows_.push_back({&pack, slot, index, batch_bytes_, size_bytes, metadata_field});
    batch_bytes_ += size_bytes;
  }

  void visit_batch(PassageRowVisitor visitor) {
    buffer_.resize(std::max(buffer_.size(), std::exchange(batch_bytes_, 0)));
    frames_.clear();
    frame_rows_.clear();
    for (size_t begin = 0, end = 1; begin < rows_.size(); ++end) {
      if (end == rows_.size() || rows_[end].pack != rows_[begin].pack ||
          rows_[end].slot != rows_[end - 1].slot + 1) {
        read_adjacent_rows(std::span(rows_).subspan(begin, end - begin));
        begin = end;
      }
    }
    const auto visit_row = [&](size_t index, std::string_view content) {
      const Row& row = *frame_rows_[index];
      visitor(row.index,
              row.metadata_field.empty() ? content : whole_row_.assign(content).append(row.metadata_field));
    };
    if (!frames_.empty() && rows_[0].pack->dictionary_) {
      rows_[0].pack->dictionary_->decompress_rows(frames_, visit_row);
    } else {
      for (size_t index = 0; index < frames_.size(); ++index) {
        visit_row(index, frames_[index]);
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
    std::string_view metadata_field;
  };

  void read_adjacent_rows(std::span<const Row> rows) {
    const TextPack& pack = *rows[0].pack;
    const iovec destination{&buffer_[rows[0].offset],
                            rows.back().offset + rows.back().size_bytes - rows[0].offset};
    const ssize_t read_bytes =
        preadv2(pack.descriptor_, &destination, 1, static_cast<off_t>(pack.offsets_.get_offset(rows[0].slot)),
                pack.cached_read_flags_);
    if (static std::atomic_flag has_warned;
        read_bytes < 0 && errno == EOPNOTSUPP && !has_warned.test_and_set()) {
      spdlog::warn(
          "the file system of {} does not support RWF_NOWAIT, so searches read their texts more slowly",
          pack.path_);
    }
    for (const Row& row : rows) {
      const auto block = std::string_view(buffer_).substr(row.offset, row.size_bytes);
      if (std::cmp_less_equal(row.offset + row.size_bytes - rows[0].offset, read_bytes) &&
          is_block_intact(block, pack.get_version(row.slot))) {
        frames_.push_back(get_block_content(block));
        frame_rows_.push_back(&row);
      }
    }
  }

  std::vector<Row> rows_;  // All have one dictionary.
  size_t batch_bytes_ = 0;
  std::string buffer_;
  std::vector<std::string_view> frames_;
  std::vector<const Row*> frame_rows_;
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
      __builtin_prefetch(&pack->descriptor_);
      __builtin_prefetch(&pack->first_version_);
      __builtin_prefetch(&pack->offsets_);
      __builtin_prefetch(&pack->is_readable_);
    }
  }
  for (const Version version : versions) {
    if (const TextPack* pack = find_pack(version)) {
      // The row is in or near this slot, unless the pack has many gaps.
      const size_t slot = std::min(version % kPackVersionCount, pack->get_text_count());
      pack->offsets_.prefetch_offset(slot);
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
