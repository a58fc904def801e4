#include "backup/packs/pack_writer.h"

#include "backup/catalog.h"
#include "backup/packs/key_tree.h"
#include "backup/packs/pack_reader.h"
#include "backup/store/stored_message.h"
#include "common/passages/document_id.h"

namespace driftless {
namespace {

// A change of one document makes the next backup upload its whole block, so a backup uploads up to this many
// times the changed share. Smaller blocks compress worse. See journal/backup-repository.md.
constexpr size_t kMaxBlockDocumentCount = 6;
// The sizes count each passage's ID, text and metadata, as the batches of a restore hold them.
constexpr size_t kFullBlockBytes = size_t{32} << 10;
constexpr size_t kFullPackBytes = size_t{8} << 20;
// Above the largest document that one write can store.
constexpr size_t kMaxBlockBytes = size_t{176} << 20;
constexpr size_t kTextReadCount = 256;

}  // namespace

void BlockFingerprint::add_document(const BackupDocument& document) {
  for (const PassageRecord& record : document.records) {
    const std::array<uint64_t, 3> numbers{record.version, record.text_hash, document.is_incomplete ? 1U : 0U};
    hash_ = hash_bytes({reinterpret_cast<const char*>(numbers.data()), sizeof(numbers)}, hash_);
    hash_ = hash_bytes(record.metadata, hash_bytes(record.id, hash_));
  }
}

uint64_t BlockFingerprint::compute_keyed_value(std::string_view block_key) const {
  return hash_bytes(compute_sha256(std::string(block_key) + std::to_string(hash_)));
}

BackupPackWriter::BackupPackWriter(ObjectStore& store, std::string backup_id, SpaceId space,
                                   TextReader read_texts, proto::BackupShardIndex& index)
    : store_(store),
      backup_id_(std::move(backup_id)),
      space_(space),
      read_texts_(std::move(read_texts)),
      index_(index) {}

Status BackupPackWriter::add_document(const BackupDocument& document) {
  const std::span records = document.records;
  bool is_fragmented = false;
  // Only a block's first document is large enough to be divided.
  DRIFTLESS_RETURN_IF_ERROR(records.size() > kTextReadCount ? finish_block() : Status());
  for (size_t offset = 0; offset < records.size(); offset += kTextReadCount) {
    if (block_.expanded_bytes >= kMaxBlockBytes) {
      is_fragmented = true;
      block_content_.set_is_fragment(true);
      DRIFTLESS_RETURN_IF_ERROR(finish_block());
    }
    if (block_content_.ids().empty()) {
      block_.first_anchor = document.get_anchor();
    }
    block_.last_anchor = document.get_anchor();
    if (document.is_incomplete) {
      block_content_.add_incomplete_document_ids(std::string(get_routing_key(records.front().id)));
    }
    const std::span part = records.subspan(offset, std::min(kTextReadCount, records.size() - offset));
    Result<std::vector<std::string>> texts = read_texts_(part);
    DRIFTLESS_RETURN_IF_ERROR(texts);
    for (size_t index = 0; index < part.size(); ++index) {
      add_passage(part[index], std::move((*texts)[index]));
    }
  }
  // The fingerprint of a fragment covers no document, so no later backup reuses it.
  block_content_.set_is_fragment(is_fragmented);
  if (!is_fragmented) {
    block_.fingerprint.add_document(document);
  }
  const bool is_full =
      ++block_.document_count == kMaxBlockDocumentCount || block_.expanded_bytes >= kFullBlockBytes;
  return is_full || is_fragmented ? finish_block() : Status();
}

void BackupPackWriter::add_passage(const PassageRecord& record, std::string text) {
  block_.expanded_bytes += record.id.size() + text.size() + record.metadata.size();
  block_content_.add_ids(record.id);
  block_content_.add_texts(std::move(text));
  if (const std::optional<uint64_t> digest = record.find_digest(space_)) {
    block_content_.add_code_digests(*digest);
  }
  if (block_content_.metadata().empty() || *block_content_.metadata().rbegin() != record.metadata) {
    block_content_.add_metadata(record.metadata);
    block_content_.add_metadata_run_lengths(0);
  }
  ++*block_content_.mutable_metadata_run_lengths()->rbegin();
}

Status BackupPackWriter::finish_block() {
  if (block_content_.ids().empty()) {
    return {};
  }
  if (block_content_.code_digests_size() != block_content_.ids_size()) {
    block_content_.clear_code_digests();
  }
  const size_t block_index = pack_.directory.block_sizes_size();
  if (block_index == 0) {
    *pack_.reference.mutable_cover() = generate_key_cover();
  }
  if (block_index == pack_.block_keys.size()) {
    const size_t key_count = std::clamp<size_t>(4 * block_index, 256, kMaxPackBlockCount);
    pack_.block_keys = derive_block_keys(pack_.reference.cover(), key_count).value();
  }
  const std::string& key = pack_.block_keys[block_index];
  const std::string encrypted = encrypt_block(key, compress_bytes(block_content_.SerializeAsString()));
  pack_.bytes += encrypted;
  pack_.directory.add_block_sizes(encrypted.size());
  pack_.directory.add_anchor_gaps(block_.first_anchor - std::exchange(pack_.last_anchor, block_.last_anchor));
  pack_.directory.add_anchor_spans(block_.last_anchor - block_.first_anchor);
  pack_.directory.add_fingerprints(block_.fingerprint.compute_keyed_value(key));
  pack_.reference.set_passage_count(pack_.reference.passage_count() + block_content_.ids_size());
  pack_.expanded_bytes += std::exchange(block_, {}).expanded_bytes;
  block_content_.Clear();
  return pack_.expanded_bytes >= kFullPackBytes || block_index + 1 == kMaxPackBlockCount ? finish_pack()
                                                                                         : Status();
}

Status BackupPackWriter::finish_pack() {
  DRIFTLESS_RETURN_IF_ERROR(finish_block());
  if (pack_.bytes.empty()) {
    return {};
  }
  OpenPack pack = std::exchange(pack_, {});
  pack.directory.set_space(to_underlying(space_));
  pack.reference.set_name(generate_data_name(backup_id_));
  pack.reference.set_directory_offset(pack.bytes.size());
  pack.bytes += encode_stored_message(pack.directory);
  pack.reference.set_size_bytes(pack.bytes.size());
  DRIFTLESS_RETURN_IF_ERROR(store_.create_object(pack.reference.name(), pack.bytes));
  const Result<uint64_t> stamp = read_pack_stamp(store_, pack.reference.name());
  DRIFTLESS_RETURN_IF_ERROR(stamp);
  pack.reference.set_stamp(*stamp);
  index_.mutable_totals()->set_uploaded_bytes(index_.totals().uploaded_bytes() + pack.bytes.size());
  *index_.add_packs() = std::move(pack.reference);
  return {};
}

}  // namespace driftless
