#include "backup/packs/pack_reader.h"

#include <numeric>

#include "backup/packs/key_tree.h"
#include "backup/store/stored_message.h"
#include "common/cluster_version.h"

namespace driftless {
namespace {

template <typename Value>
Result<Value> require_object(const std::string& name, Result<Value> result) {
  if (!result && result.error().code == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kCorruption, "the object {} is missing", name);
  }
  return result;
}

Result<std::string> read_required_object(ObjectStore& store, const std::string& name, uint64_t offset) {
  return require_object(name, store.read_object(name, offset));
}

tl::unexpected<Error> make_pack_error(const proto::PackReference& reference, std::string_view cause) {
  return make_error(ErrorCode::kCorruption, "the object {} is damaged: {}", reference.name(), cause);
}

Result<OpenedPack> parse_directory(std::string_view bytes, const proto::PackReference& reference) {
  auto directory = decode_stored_message<proto::BackupPackDirectory>(bytes, reference.name());
  DRIFTLESS_RETURN_IF_ERROR(directory);
  const auto& sizes = directory->block_sizes();
  if (directory->anchor_gaps_size() != sizes.size() || directory->anchor_spans_size() != sizes.size() ||
      directory->fingerprints_size() != sizes.size() ||
      std::accumulate(sizes.begin(), sizes.end(), uint64_t{0}) != reference.directory_offset()) {
    return make_pack_error(reference, "its directory does not match the index");
  }
  return derive_block_keys(reference.cover(), sizes.size()).map([&](std::vector<std::string> keys) {
    return OpenedPack{std::move(*directory), std::move(keys)};
  });
}

Status parse_block(std::string_view key, std::string_view encrypted, proto::BackupBlock& block) {
  const Result<std::string> content = decrypt_block(key, encrypted).and_then(decompress_bytes);
  DRIFTLESS_RETURN_IF_ERROR(content);
  const auto& lengths = block.metadata_run_lengths();
  if (!block.ParseFromString(*content) || block.texts_size() != block.ids_size() ||
      (!block.code_digests().empty() && block.code_digests_size() != block.ids_size()) ||
      lengths.size() != block.metadata_size() ||
      std::accumulate(lengths.begin(), lengths.end(), int64_t{0}) != block.ids_size()) {
    return make_error(ErrorCode::kCorruption, "the arrays of a block differ in size");
  }
  return {};
}

}  // namespace

Result<OpenedPack> open_pack(ObjectStore& store, const proto::PackReference& reference) {
  return read_required_object(store, reference.name(), reference.directory_offset())
      .and_then([&](const std::string& bytes) { return parse_directory(bytes, reference); });
}

Result<uint64_t> read_pack_stamp(ObjectStore& store, const std::string& name) {
  return has_cluster_version(ClusterVersion::kRelease040) ? require_object(name, store.read_stamp(name)) : 0;
}

Status visit_pack_blocks(ObjectStore& store, const proto::PackReference& reference,
                         BlockVisitor visit_block) {
  const Result<std::string> bytes = read_required_object(store, reference.name(), 0);
  DRIFTLESS_RETURN_IF_ERROR(bytes);
  std::string_view remaining = *bytes;
  const Result<OpenedPack> pack =
      parse_directory(remaining.substr(std::min(remaining.size(), reference.directory_offset())), reference);
  DRIFTLESS_RETURN_IF_ERROR(pack);
  uint64_t passage_count = 0;
  proto::BackupBlock block;
  for (int index = 0; index < pack->directory.block_sizes_size(); ++index) {
    const std::string_view encrypted = remaining.substr(0, pack->directory.block_sizes(index));
    remaining.remove_prefix(encrypted.size());
    if (pack->block_keys[index].empty()) {
      continue;
    }
    if (const Status status = parse_block(pack->block_keys[index], encrypted, block); !status) {
      return make_pack_error(reference, status.error().message);
    }
    passage_count += block.ids_size();
    DRIFTLESS_RETURN_IF_ERROR(visit_block(block, SpaceId{pack->directory.space()}));
  }
  if (passage_count != reference.passage_count()) {
    return make_pack_error(reference, fmt::format("passage count mismatch: expected={}, actual={}",
                                                  reference.passage_count(), passage_count));
  }
  return {};
}

Result<proto::BackupShardIndex> read_shard_index(ObjectStore& store, const std::string& name) {
  return read_required_object(store, name, 0).and_then([&](const std::string& bytes) {
    return decode_stored_message<proto::BackupShardIndex>(bytes, name);
  });
}

}  // namespace driftless
