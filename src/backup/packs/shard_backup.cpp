#include "backup/packs/shard_backup.h"

#include <algorithm>

#include "backup/catalog.h"
#include "backup/packs/key_tree.h"
#include "backup/packs/pack_reader.h"
#include "common/hash.h"

namespace driftless {
namespace {

// A backup reads all reused packs of a shard up to this size. Of a larger one, it reads those whose stamp has
// changed, and another share each time, because a fault of the medium changes no stamp.
constexpr uint64_t kMaxFullyCheckedBytes = uint64_t{32} << 20;
constexpr uint32_t kCheckedShareCount = 8;

// A pack is replaced once 25 to 50% of its bytes remain in use. The limit varies, so that the packs of a full
// backup are not all replaced by the same later one.
bool is_pack_sparse(const proto::PackReference& reference, const OpenedPack& pack) {
  uint64_t used_bytes = 0;
  for (int index = 0; index < pack.directory.block_sizes_size(); ++index) {
    used_bytes += pack.block_keys[index].empty() ? 0 : pack.directory.block_sizes(index);
  }
  return 100 * used_bytes < (25 + hash_bytes(reference.name()) % 26) * reference.directory_offset();
}

Status ignore_corruption(const Error& error) {
  return error.code == ErrorCode::kCorruption ? Status() : tl::unexpected(error);
}

}  // namespace

ShardBackup::ShardBackup(ObjectStore& store, const std::string& backup_id, SpaceId space,
                         TextReader read_texts)
    : store_(store),
      space_(space),
      sequence_number_(get_backup_sequence_number(backup_id)),
      writer_(store, backup_id, space, std::move(read_texts), index_) {}

Status ShardBackup::load_base(const std::string& index_name) {
  const Result<proto::BackupShardIndex> base = read_shard_index(store_, index_name);
  if (!base) {
    return ignore_corruption(base.error());
  }
  for (const proto::PackReference& reference : base->packs()) {
    const bool checks_blocks = base->totals().size_bytes() <= kMaxFullyCheckedBytes ||
                               (hash_bytes(reference.name()) + sequence_number_) % kCheckedShareCount == 0;
    DRIFTLESS_RETURN_IF_ERROR(load_base_pack(reference, checks_blocks));
  }
  std::ranges::sort(base_blocks_, std::greater(), &BaseBlock::first_anchor);
  return {};
}

Status ShardBackup::load_base_pack(const proto::PackReference& reference, bool checks_blocks) {
  Result<OpenedPack> pack = open_pack(store_, reference);
  if (!pack) {
    return ignore_corruption(pack.error());
  }
  const proto::BackupPackDirectory& directory = pack->directory;
  if (SpaceId{directory.space()} != space_ || is_pack_sparse(reference, *pack)) {
    return {};
  }
  const Result<uint64_t> stamp = read_pack_stamp(store_, reference.name());
  if (!stamp) {
    return ignore_corruption(stamp.error());
  }
  if (checks_blocks || *stamp != reference.stamp()) {
    const Status status =
        visit_pack_blocks(store_, reference, [](proto::BackupBlock&, SpaceId) { return Status(); });
    if (!status) {
      return ignore_corruption(status.error());
    }
  }
  Version last_anchor = 0;
  for (int index = 0; index < directory.block_sizes_size(); ++index) {
    const Version first_anchor = last_anchor + directory.anchor_gaps(index);
    last_anchor = first_anchor + directory.anchor_spans(index);
    if (std::string& key = pack->block_keys[index]; !key.empty()) {
      base_blocks_.push_back({first_anchor, last_anchor, directory.fingerprints(index), std::move(key),
                              static_cast<uint32_t>(base_packs_.size()), static_cast<uint32_t>(index)});
    }
  }
  base_packs_.push_back({reference, std::vector<bool>(directory.block_sizes_size())});
  base_packs_.back().reference.clear_passage_count();
  base_packs_.back().reference.set_stamp(*stamp);
  return {};
}

Status ShardBackup::add_document(BackupDocument document) {
  DRIFTLESS_RETURN_IF_ERROR(resolve_blocks_before(document.get_anchor()));
  if (base_blocks_.empty() || document.get_anchor() < base_blocks_.back().first_anchor) {
    return writer_.add_document(document);
  }
  candidates_.push_back(std::move(document));
  return {};
}

Status ShardBackup::resolve_blocks_before(Version anchor) {
  for (; !base_blocks_.empty() && base_blocks_.back().last_anchor < anchor; base_blocks_.pop_back()) {
    const BaseBlock& block = base_blocks_.back();
    BlockFingerprint fingerprint;
    uint64_t passage_count = 0;
    for (const BackupDocument& document : candidates_) {
      fingerprint.add_document(document);
      passage_count += document.records.size();
    }
    if (passage_count != 0 && fingerprint.compute_keyed_value(block.key) == block.fingerprint) {
      BasePack& pack = base_packs_[block.pack_index];
      pack.is_block_kept[block.block_index] = true;
      pack.reference.set_passage_count(pack.reference.passage_count() + passage_count);
      // The ranges of a backup's blocks must not overlap.
      DRIFTLESS_RETURN_IF_ERROR(writer_.finish_block());
    } else {
      for (const BackupDocument& document : candidates_) {
        DRIFTLESS_RETURN_IF_ERROR(writer_.add_document(document));
      }
    }
    candidates_.clear();
  }
  return {};
}

Result<proto::BackupShardIndex> ShardBackup::finish_index() {
  DRIFTLESS_RETURN_IF_ERROR(resolve_blocks_before(std::numeric_limits<Version>::max()));
  DRIFTLESS_RETURN_IF_ERROR(writer_.finish_pack());
  for (BasePack& pack : base_packs_) {
    if (pack.reference.passage_count() != 0) {
      *pack.reference.mutable_cover() = restrict_key_cover(pack.reference.cover(), pack.is_block_kept);
      *index_.add_packs() = std::move(pack.reference);
    }
  }
  proto::BackupTotals& totals = *index_.mutable_totals();
  for (const proto::PackReference& reference : index_.packs()) {
    totals.set_passage_count(totals.passage_count() + reference.passage_count());
    totals.set_size_bytes(totals.size_bytes() + reference.size_bytes());
  }
  totals.set_uploaded_bytes(totals.uploaded_bytes() + index_.ByteSizeLong());
  totals.set_size_bytes(totals.size_bytes() + index_.ByteSizeLong());
  return std::move(index_);
}

}  // namespace driftless
