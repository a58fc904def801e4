#include "storage/pack_files.h"

#include "storage/texts/text_pack.h"

namespace driftless {

PackFiles::PackFiles(const std::filesystem::path& database_directory, ShardId shard)
    : shard_(shard), directory_(get_pack_directory(database_directory, shard)) {}

bool PackFiles::is_empty() const {
  std::error_code error;
  return std::filesystem::is_empty(directory_, error) || error == std::errc::no_such_file_or_directory;
}

Status PackFiles::fetch_intact_passage(Version version, std::string& row) {
  if (const uint64_t pack_index = version / kPackVersionCount; !pack_ || pack_index != pack_index_) {
    auto pack = TextPack::open_detached(directory_ / get_pack_name(pack_index), shard_, pack_index);
    DRIFTLESS_RETURN_IF_ERROR(pack);
    pack_ = std::move(*pack);
    pack_index_ = pack_index;
  }
  return pack_->read_intact_row(version, row);
}

}  // namespace driftless
