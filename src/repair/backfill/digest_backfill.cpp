#include "repair/backfill/digest_backfill.h"

#include <spdlog/spdlog.h>

#include "replica/vectors/digest_check.h"
#include "replica/vectors/passage_batch.h"

namespace driftless {
namespace {

// Each proposal covers one chunk of versions. Writes are acknowledged after the proposals before them.
constexpr int kMaxProposalCount = 4;

// Returns an empty update if the digests cannot be obtained now. Fails if the store cannot be read.
Result<proto::DigestUpdate> compute_digest_update(SpaceVectors& vectors, std::span<const Version> versions) {
  ReplicaContext& replica = vectors.get_replica();
  proto::DigestUpdate update;
  update.set_space(to_underlying(vectors.get_space()));
  const auto view = vectors.create_view();
  if (!view) {
    return update;
  }
  for (const std::span<const Version> unit : split_into_work_units(versions)) {
    const auto passages = read_passages(*view, unit);
    DRIFTLESS_RETURN_IF_ERROR(passages);
    const std::vector<std::string_view> texts = passages->view_texts();
    const auto digests = replica.node.drift.fetch_witnessed_digests(vectors.get_space(), texts,
                                                                    replica.get_role().peer_addresses);
    const auto verified =
        digests.and_then([&](const auto& witnessed) { return verify_digests(vectors, texts, witnessed); });
    if (!verified) {
      spdlog::debug("shard {}: the backfill has to wait: {}", to_underlying(replica.shard),
                    verified.error().message);
      break;
    }
    vectors.stage_vectors(passages->records, *verified);
    for (const PassageRecord& record : passages->records) {
      update.add_versions(record.version);
    }
    update.mutable_code_digests()->Add(digests->begin(), digests->end());
  }
  return update;
}

}  // namespace

bool DigestBackfill::run_step(const std::shared_ptr<SpaceVectors>& vectors) {
  ReplicaContext& replica = vectors->get_replica();
  if (!replica.is_primary() || *proposal_count_ >= kMaxProposalCount) {
    return false;
  }
  std::optional<VersionRange> range;
  std::vector<Version> versions;
  vectors->update_tracker([&](RepairTracker& tracker) {
    range = tracker.claim_undigested(Clock::now());
    if (range) {
      versions = tracker.get_undigested().list_claimed(*range);
    }
  });
  if (!range) {
    return false;
  }

  ++*proposal_count_;
  auto finish = [weak_vectors = std::weak_ptr(vectors), range = *range,
                 proposal_count = proposal_count_](const Status& status) {
    --*proposal_count;
    if (const auto open_vectors = weak_vectors.lock()) {
      open_vectors->update_tracker([&](RepairTracker& tracker) {
        tracker.get_undigested().release(range);
        if (!status) {
          tracker.postpone(Clock::now());
        }
      });
    }
  };
  auto update = compute_digest_update(*vectors, versions);
  if (!update) {
    replica.report_source_damage(update.error());
  }
  if (!update || update->versions().empty()) {
    finish(make_error(ErrorCode::kUnavailable, "no digests"));
    return true;
  }
  proto::LogRecord record;
  *record.mutable_digest_update() = std::move(*update);
  replica.hooks.propose(std::move(record), std::move(finish));
  return true;
}

}  // namespace driftless
