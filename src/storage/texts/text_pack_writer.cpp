#include "storage/texts/text_pack_writer.h"

#include "common/compression.h"
#include "storage/texts/dictionary_files.h"

namespace driftless {
namespace {

// The page cache holds an aligned write in one folio, which a read finds with fewer cache misses.
constexpr size_t kWriteBytes = size_t{256} << 10;

Status create_directory_durably(const Tables& tables, const std::filesystem::path& path) {
  DRIFTLESS_RETURN_IF_ERROR(tables.check_status(rocksdb::Env::Default()->CreateDirIfMissing(path)));
  return tables.sync_directory(path.parent_path());
}

}  // namespace

Result<std::unique_ptr<TextPackWriter>> TextPackWriter::create_file(const Tables& tables, ShardId shard,
                                                                    uint64_t pack_index,
                                                                    TextDictionaryPointer dictionary,
                                                                    const std::filesystem::path& path) {
  // Packs are first written in ascending order. A repair may find the directory deleted.
  if (std::error_code ignored; pack_index == 0 || !exists(get_pack_directory(tables, shard), ignored)) {
    DRIFTLESS_RETURN_IF_ERROR(create_directory_durably(tables, get_pack_root(tables)));
    DRIFTLESS_RETURN_IF_ERROR(create_directory_durably(tables, get_pack_directory(tables, shard)));
  }
  std::unique_ptr<TextPackWriter> writer(new TextPackWriter(tables, path, std::move(dictionary)));
  writer->directory_.set_format_version(kPackFormatVersion);
  writer->directory_.set_shard(to_underlying(shard));
  writer->directory_.set_pack_index(pack_index);
  DRIFTLESS_RETURN_IF_ERROR(tables.check_status(
      rocksdb::Env::Default()->NewWritableFile(writer->get_temporary_path(), &writer->file_, {})));
  return writer;
}

Result<std::unique_ptr<TextPackWriter>> TextPackWriter::create(const Tables& tables, ShardId shard,
                                                               uint64_t pack_index,
                                                               TextDictionaryPointer dictionary) {
  return create_file(tables, shard, pack_index, std::move(dictionary),
                     get_pack_path(tables, shard, pack_index));
}

Result<std::unique_ptr<TextPackWriter>> TextPackWriter::create_patch(const Tables& tables, ShardId shard,
                                                                     uint64_t pack_index) {
  return create_file(tables, shard, pack_index, nullptr, get_patch_path(tables, shard, pack_index));
}

TextPackWriter::~TextPackWriter() {
  rocksdb::Env::Default()->DeleteFile(get_temporary_path()).PermitUncheckedError();
}

Status TextPackWriter::append_stored_row(Version version, std::string_view content, bool is_damaged) {
  const Version min_version = versions_.empty() ? get_pack_index() * kPackVersionCount : versions_.back() + 1;
  if (version / kPackVersionCount != get_pack_index() || version < min_version) {
    return make_error(ErrorCode::kInvalidArgument, "version {} is out of order in pack {}", version,
                      get_pack_index());
  }
  versions_.push_back(version);
  rows_.add_version_gaps(version - min_version);
  rows_.add_block_sizes(content.size() + kTextChecksumBytes);
  return append_block(content, is_damaged ? ~version : version, kTextChecksumBytes);
}

Status TextPackWriter::copy_row(const TextPack& pack, size_t slot) {
  std::optional<std::string_view> content;
  Status status = pack.read_stored_row(slot, content);
  if (!status && (!content || !is_text_damage(status.error()))) {
    return status;
  }
  return append_stored_row(pack.get_version(slot), *content, /*is_damaged=*/!status);
}

Status TextPackWriter::append_block(std::string_view content, uint64_t seed, size_t checksum_bytes) {
  append_checked_block(buffer_, content, seed, checksum_bytes);
  return buffer_.size() < kWriteBytes ? Status() : flush_buffer();
}

Status TextPackWriter::flush_buffer() {
  const rocksdb::Status status = file_->Append(std::string_view(buffer_).substr(0, kWriteBytes));
  buffer_.erase(0, kWriteBytes);
  return tables_.check_status(status);
}

Status TextPackWriter::finish() {
  if (dictionary_ && !versions_.empty()) {
    DRIFTLESS_RETURN_IF_ERROR(write_dictionary_files(tables_, path_.parent_path(), *dictionary_));
    directory_.set_dictionary_id(dictionary_->get_id());
  }
  // An erasure removes a document's ID and metadata with its last row.
  *rows_.mutable_runs() = runs_.encode_runs(versions_);
  directory_.set_rows(compress_bytes(rows_.SerializeAsString()));
  const std::string directory = directory_.SerializeAsString();
  DRIFTLESS_RETURN_IF_ERROR(append_block(directory, 0, kDirectoryChecksumBytes));
  DRIFTLESS_RETURN_IF_ERROR(append_block(Key().append(directory.size() + kDirectoryChecksumBytes).view(), 0,
                                         kDirectoryChecksumBytes));
  while (!buffer_.empty()) {
    DRIFTLESS_RETURN_IF_ERROR(flush_buffer());
  }
  DRIFTLESS_RETURN_IF_ERROR(tables_.check_status(file_->Sync()));
  DRIFTLESS_RETURN_IF_ERROR(tables_.check_status(file_->Close()));
  DRIFTLESS_RETURN_IF_ERROR(
      tables_.check_status(rocksdb::Env::Default()->RenameFile(get_temporary_path(), path_)));
  return tables_.sync_directory(path_.parent_path());
}

}  // namespace driftless
