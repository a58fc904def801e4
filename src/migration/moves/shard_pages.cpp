#include "migration/moves/shard_pages.h"

#include <spdlog/spdlog.h>

#include <set>

#include "common/hash.h"
#include "common/passages/document_id.h"
#include "common/passages/stored_text.h"
#include "replication/batch_compression.h"

namespace driftless {
namespace {

// What a node reads before it sends, so that even with hundreds of destinations a batch has many passages.
constexpr size_t kMaxRoundBytes = size_t{32} << 20;
// A batch is one log entry, for which the destination's reads may wait.
constexpr size_t kMaxBatchBytes = size_t{512} << 10;
constexpr int kMaxBatchPassageCount = 1024;
constexpr size_t kTextReadCount = 256;
// Ends a round in which few passages move, so that it reports its progress.
constexpr Version kMaxPageVersionCount = 1 << 20;
constexpr int kMaxSweepPassageCount = 4096;

// While the model is upgraded, the shard logs the digests in the new space one page after another.
Status check_digests(ShardId shard, const proto::ShardState& state, const PassageRecord& record) {
  for (const proto::SpaceState& space : state.open_spaces()) {
    if (!record.find_digest(SpaceId{space.space()})) {
      return make_error(ErrorCode::kUnavailable, "shard {} has not embedded all its passages in space {} yet",
                        to_underlying(shard), format_space_id(SpaceId{space.space()}));
    }
  }
  return {};
}

Result<ValueDigest> read_text_digest(const ShardView& view, const PassageRecord& record) {
  if (record.text_digest != 0) {
    return record.text_digest;
  }
  return view.read_texts({&record, 1}).map([](const std::vector<std::string>& texts) {
    return compute_value_digest(remove_margins(texts.front()));
  });
}

}  // namespace

void CopyBatches::add_copy(ShardId destination, PassageRecord record, std::string text) {
  std::vector<uint64_t> spaces;
  spaces.reserve(record.digests.size());
  for (const LoggedDigest& digest : record.digests) {
    spaces.push_back(to_underlying(digest.space));
  }
  OpenBatch& batch = open_batches_[{destination, spaces}];
  batch.write.mutable_spaces()->Assign(spaces.begin(), spaces.end());
  const size_t size_bytes = record.id.size() + record.metadata.size() + text.size() + sizeof(proto::Mutation);
  batch.size_bytes += size_bytes;
  size_bytes_ += size_bytes;
  proto::Mutation& put = *batch.write.add_mutations();
  put.set_id(std::move(record.id));
  put.set_metadata(std::move(record.metadata));
  put.set_text(std::move(text));
  for (const LoggedDigest& digest : record.digests) {
    put.add_code_digests(digest.code_digest);
  }
  // Only an earlier copy can have this ID there, so the batch may be sent any number of times.
  put.mutable_condition()->mutable_if_none_match()->set_matches_any(true);
  if (batch.size_bytes >= kMaxBatchBytes || batch.write.mutations_size() == kMaxBatchPassageCount) {
    close_batch(destination, batch);
  }
}

bool CopyBatches::is_full() const {
  return size_bytes_ >= kMaxRoundBytes;
}

void CopyBatches::close_batch(ShardId destination, OpenBatch& batch) {
  proto::WriteBatch write = std::exchange(batch, {}).write;
  write.set_migration_version_floor(version_floor_);
  compress_batch(write);
  proto::MigrationCopyRequest& request = requests_.emplace_back();
  request.set_shard(to_underlying(destination));
  request.set_payload(encode_write_payload(std::move(write)));
}

std::vector<proto::MigrationCopyRequest> CopyBatches::take_requests() {
  for (auto& [key, batch] : open_batches_) {
    if (!batch.write.mutations().empty()) {
      close_batch(key.first, batch);
    }
  }
  return std::move(requests_);
}

Result<Version> read_copies(ShardId shard, const ShardView& view, const proto::MigrationState& state,
                            CopyBatches& batches, std::vector<std::string>& damaged_ids) {
  const MoveRules rules(shard, state);
  const Version last_version =
      std::min(state.frozen_version(), state.copied_version() + kMaxPageVersionCount);
  Version read_version = state.copied_version();
  while (read_version < last_version && !batches.is_full()) {
    std::vector<PassageRecord> records;
    std::vector<std::optional<ShardId>> destinations;
    DRIFTLESS_RETURN_IF_ERROR(
        view.visit_records({read_version + 1, last_version + 1}, [&](PassageRecord& record) {
          // The sweep needs the text of a staying passage without a digest, but only now may it be deleted.
          if (const std::optional<ShardId> destination = rules.find_destination(record.id, record.version);
              destination || (record.text_digest == 0 && parse_passage_id(record.id))) {
            destinations.push_back(destination);
            records.push_back(std::move(record));
          }
          return records.size() < kTextReadCount;
        }));
    read_version = records.size() < kTextReadCount ? last_version : records.back().version;
    Result<std::vector<std::string>> texts = view.read_texts(records);
    if (!texts) {
      for (const PassageRecord& record : records) {
        if (!view.read_texts({&record, 1})) {
          damaged_ids.push_back(record.id);
        }
      }
      return make_error(
          texts.error().code,
          "{}. If no replica has it, put the file back, or delete the passages that this node's log "
          "names as damaged",
          texts.error().message);
    }
    for (size_t index = 0; index < records.size(); ++index) {
      if (!destinations[index]) {
        continue;
      }
      DRIFTLESS_RETURN_IF_ERROR(check_digests(shard, view.get_state(), records[index]));
      batches.add_copy(*destinations[index], std::move(records[index]), std::move((*texts)[index]));
    }
  }
  return read_version;
}

Result<proto::ShardCensus> take_census(ShardId shard, const ShardView& view,
                                       const proto::MigrationState& state,
                                       const std::atomic<bool>& is_cancelled) {
  const MoveRules rules(shard, state);
  proto::ShardCensus census;
  DRIFTLESS_RETURN_IF_ERROR(view.visit_records({}, [&](const PassageRecord& record) {
    rules.add_to_census(census, record.id, record.version, hash_bytes(record.metadata, record.text_hash));
    return !is_cancelled;
  }));
  if (is_cancelled) {
    return make_error(ErrorCode::kUnavailable, "the node is stopping");
  }
  return census;
}

Status read_sweep(ShardId shard, const ShardView& view, const proto::MigrationState& state,
                  const absl::flat_hash_set<uint64_t>& unfinished_document_hashes,
                  proto::MigrationStep::Sweep& sweep) {
  const MoveRules rules(shard, state);
  const Version end_version =
      unfinished_document_hashes.empty() ? state.frozen_version() : view.get_state().last_version();
  sweep.set_last_version(std::min(end_version, sweep.after_version() + kMaxPageVersionCount));
  std::vector<PassageRecord> staying_records;
  std::set<std::string> incomplete_ids;
  DRIFTLESS_RETURN_IF_ERROR(
      view.visit_records({sweep.after_version() + 1, sweep.last_version() + 1}, [&](PassageRecord& record) {
        const Version version = record.version;
        if (rules.find_destination(record.id, version)) {
          sweep.add_outgoing_versions(version);
        } else if (const std::optional<PassageLocation> location = parse_passage_id(record.id)) {
          const bool is_incomplete = !unfinished_document_hashes.empty() &&
                                     unfinished_document_hashes.contains(
                                         hash_unfinished_document(compute_sha256(location->document_id)));
          if (is_incomplete) {
            incomplete_ids.emplace(location->document_id);
            sweep.add_incomplete_versions(version);
          }
          if (is_incomplete || !rules.is_copy(version)) {
            staying_records.push_back(std::move(record));
          }
        }
        if (sweep.outgoing_versions_size() + std::ssize(staying_records) < kMaxSweepPassageCount) {
          return true;
        }
        sweep.set_last_version(version);
        return false;
      }));
  sweep.set_is_last(sweep.last_version() >= end_version);
  for (const PassageRecord& record : staying_records) {
    const Result<ValueDigest> text_digest = read_text_digest(view, record);
    DRIFTLESS_RETURN_IF_ERROR(text_digest);
    sweep.add_staying_versions(record.version);
    sweep.add_staying_text_digests(encode_value_digest(*text_digest));
  }
  for (const std::string& id : incomplete_ids) {
    spdlog::warn(
        "an earlier release has left a write of the document {:?} unfinished: write it again, or delete it",
        id);
  }
  return {};
}

}  // namespace driftless
