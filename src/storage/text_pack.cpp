#include "storage/text_pack.h"

#include <algorithm>
#include <span>

#include "common/hash.h"
#include "common/limits.h"

namespace driftless {
namespace {

constexpr uint32_t kPackFormatVersion = 1;
// Each block ends with the hash of its content. A text's hash is seeded with its version.
constexpr size_t kChecksumBytes = sizeof(uint64_t);
// The last block holds the size of the directory's block.
constexpr size_t kFooterBytes = sizeof(uint64_t) + kChecksumBytes;
constexpr size_t kWriteBufferBytes = size_t{256} << 10;
// Offsets have 32 bits.
static_assert(kPackVersionCount * (kMaxIdBytes + kMaxTextBytes + kMaxMetadataBytes) < (uint64_t{1} << 31));

Status sync_directory(const Tables& tables, const std::filesystem::path& path) {
  std::unique_ptr<rocksdb::Directory> directory;
  DRIFTLESS_RETURN_IF_ERROR(tables.check_status(rocksdb::Env::Default()->NewDirectory(path, &directory)));
  return tables.check_status(directory->Fsync());
}

Status create_directory_durably(const Tables& tables, const std::filesystem::path& path) {
  DRIFTLESS_RETURN_IF_ERROR(tables.check_status(rocksdb::Env::Default()->CreateDirIfMissing(path)));
  return sync_directory(tables, path.parent_path());
}

}  // namespace

std::filesystem::path get_pack_root(const Tables& tables) {
  return std::filesystem::path(tables.get_database().GetName()) / "texts";
}

std::filesystem::path get_pack_directory(const Tables& tables, ShardId shard) {
  return get_pack_root(tables) / std::to_string(to_underlying(shard));
}

std::filesystem::path get_pack_path(const Tables& tables, ShardId shard, uint64_t pack_index) {
  return get_pack_directory(tables, shard) / fmt::format("{:06}.pack", pack_index);
}

void remove_other_files(const std::filesystem::path& directory,
                        const std::set<std::filesystem::path>& kept_paths) {
  std::error_code ignored;
  for (std::filesystem::directory_iterator file(directory, ignored); file != end(file);
       file.increment(ignored)) {
    if (!kept_paths.contains(file->path())) {
      std::filesystem::remove_all(file->path(), ignored);
    }
  }
}

TextPack::TextPack(const Tables& tables, ShardId shard, uint64_t pack_index)
    : tables_(tables),
      shard_(shard),
      first_version_(pack_index * kPackVersionCount),
      path_(get_pack_path(tables, shard, pack_index)) {}

Result<std::shared_ptr<const TextPack>> TextPack::open(const Tables& tables, ShardId shard,
                                                       uint64_t pack_index) {
  std::shared_ptr<TextPack> pack(new TextPack(tables, shard, pack_index));
  DRIFTLESS_RETURN_IF_ERROR(
      tables.check_status(rocksdb::Env::Default()->NewRandomAccessFile(pack->path_, &pack->file_, {})));
  DRIFTLESS_RETURN_IF_ERROR(pack->read_directory());
  if (pack->get_text_count() == 0) {
    pack->file_.reset();
  }
  return pack;
}

Status TextPack::read_directory() {
  uint64_t file_size = 0;
  DRIFTLESS_RETURN_IF_ERROR(tables_.check_status(rocksdb::Env::Default()->GetFileSize(path_, &file_size)));
  const uint64_t footer_offset = file_size - std::min(file_size, kFooterBytes);
  const Result<uint64_t> directory_size =
      read_block(footer_offset, kFooterBytes, 0).map(decode_trailing_number);
  DRIFTLESS_RETURN_IF_ERROR(directory_size);
  const uint64_t directory_offset = footer_offset - std::min(footer_offset, *directory_size);
  const auto directory = read_block(directory_offset, footer_offset - directory_offset, 0)
                             .and_then([this](std::string_view content) {
                               return tables_.parse_row<proto::PackDirectory>(content);
                             });
  DRIFTLESS_RETURN_IF_ERROR(directory);
  if (directory->format_version() != kPackFormatVersion) {
    return make_error(ErrorCode::kInvalidArgument, "format version mismatch in {}: expected={}, actual={}",
                      path_, kPackFormatVersion, directory->format_version());
  }

  if (directory->relative_versions_size() != kPackVersionCount) {
    relative_versions_.assign(directory->relative_versions().begin(), directory->relative_versions().end());
  }
  offsets_.reserve(directory->block_sizes_size() + 1);
  uint64_t offset = 0;
  offsets_.push_back(0);
  for (const uint32_t block_size : directory->block_sizes()) {
    offsets_.push_back(offset += block_size);
  }
  if (ShardId{directory->shard()} != shard_ ||
      directory->pack_index() != first_version_ / kPackVersionCount ||
      directory->block_sizes_size() != directory->relative_versions_size() || offset != directory_offset) {
    return tables_.report_corruption(fmt::format("{} has the directory of another pack", path_));
  }
  return {};
}

std::optional<size_t> TextPack::find_slot(Version version) const {
  // Each missing text moves the later ones down by one slot, so a nearly full pack needs little search.
  const size_t relative_version = version - first_version_;
  const size_t missing_count = kPackVersionCount - get_text_count();
  if (missing_count == 0) {
    return relative_version;
  }
  const size_t end_slot = std::min(relative_version + 1, get_text_count());
  const size_t begin_slot = std::min(relative_version - std::min(relative_version, missing_count), end_slot);
  const std::span candidates(relative_versions_.data() + begin_slot, end_slot - begin_slot);
  const auto found = std::ranges::lower_bound(candidates, relative_version);
  if (found == candidates.end() || *found != relative_version) {
    return std::nullopt;
  }
  return begin_slot + (found - candidates.begin());
}

Result<std::string_view> TextPack::read_row(size_t slot) const {
  return read_block(offsets_[slot], offsets_[slot + 1] - offsets_[slot], get_version(slot));
}

bool TextPack::is_row_intact(size_t slot) const {
  std::string_view content;
  return try_read_block(offsets_[slot], offsets_[slot + 1] - offsets_[slot], get_version(slot), content).ok();
}

Result<std::string_view> TextPack::read_block(uint64_t offset, size_t size_bytes, uint64_t seed) const {
  std::string_view content;
  return tables_.check_status(try_read_block(offset, size_bytes, seed, content)).map([&] { return content; });
}

rocksdb::Status TextPack::try_read_block(uint64_t offset, size_t size_bytes, uint64_t seed,
                                         std::string_view& content) const {
  thread_local std::string buffer;
  buffer.resize(std::max(buffer.size(), size_bytes));
  rocksdb::Slice block;
  if (rocksdb::Status status = file_->Read(offset, size_bytes, &block, buffer.data()); !status.ok()) {
    return status;
  }
  content = {block.data(), block.size() - std::min(block.size(), kChecksumBytes)};
  if (block.size() != size_bytes ||
      hash_bytes(content, seed) != decode_trailing_number(block.ToStringView())) {
    return rocksdb::Status::Corruption(
        fmt::format("checksum mismatch in {}: offset={}, size={}", path_, offset, size_bytes));
  }
  return rocksdb::Status::OK();
}

Result<std::unique_ptr<TextPackWriter>> TextPackWriter::create(const Tables& tables, ShardId shard,
                                                               uint64_t pack_index) {
  // Packs are first written in ascending order.
  if (pack_index == 0) {
    DRIFTLESS_RETURN_IF_ERROR(create_directory_durably(tables, get_pack_root(tables)));
    DRIFTLESS_RETURN_IF_ERROR(create_directory_durably(tables, get_pack_directory(tables, shard)));
  }
  std::unique_ptr<TextPackWriter> writer(
      new TextPackWriter(tables, get_pack_path(tables, shard, pack_index)));
  writer->directory_.set_format_version(kPackFormatVersion);
  writer->directory_.set_shard(to_underlying(shard));
  writer->directory_.set_pack_index(pack_index);
  DRIFTLESS_RETURN_IF_ERROR(tables.check_status(
      rocksdb::Env::Default()->NewWritableFile(writer->get_temporary_path(), &writer->file_, {})));
  return writer;
}

Status TextPackWriter::append_row(Version version, std::string_view row) {
  const auto relative_version = static_cast<uint32_t>(version % kPackVersionCount);
  const auto& earlier_versions = directory_.relative_versions();
  if (version / kPackVersionCount != get_pack_index() ||
      (!earlier_versions.empty() && *earlier_versions.rbegin() >= relative_version)) {
    return make_error(ErrorCode::kInvalidArgument, "version {} is out of order in pack {}", version,
                      get_pack_index());
  }
  directory_.add_relative_versions(relative_version);
  directory_.add_block_sizes(row.size() + kChecksumBytes);
  return append_block(row, version);
}

Status TextPackWriter::append_block(std::string_view content, uint64_t seed) {
  buffer_.append(content).append(Key().append(hash_bytes(content, seed)).view());
  return buffer_.size() < kWriteBufferBytes ? Status() : flush_buffer();
}

Status TextPackWriter::flush_buffer() {
  const rocksdb::Status status = file_->Append(buffer_);
  buffer_.clear();
  return tables_.check_status(status);
}

Status TextPackWriter::finish() {
  const std::string directory = directory_.SerializeAsString();
  DRIFTLESS_RETURN_IF_ERROR(append_block(directory, 0));
  DRIFTLESS_RETURN_IF_ERROR(append_block(Key().append(directory.size() + kChecksumBytes).view(), 0));
  DRIFTLESS_RETURN_IF_ERROR(flush_buffer());
  DRIFTLESS_RETURN_IF_ERROR(tables_.check_status(file_->Sync()));
  DRIFTLESS_RETURN_IF_ERROR(tables_.check_status(file_->Close()));
  DRIFTLESS_RETURN_IF_ERROR(
      tables_.check_status(rocksdb::Env::Default()->RenameFile(get_temporary_path(), path_)));
  return sync_directory(tables_, path_.parent_path());
}

}  // namespace driftless
