#include "repair/restore/vector_restore.h"

#include <algorithm>
#include <list>
#include <numeric>

#include "common/hash.h"
#include "replica/vectors/digest_check.h"
#include "replica/vectors/passage_batch.h"

namespace driftless {
namespace {

// While no donor has replied, a step starts further ranges. It waits only with this many open ones, or once
// it has started the second number.
constexpr size_t kMaxOpenRangeCount = 8;
constexpr size_t kMaxStepRangeCount = 24;
// A large restore without a drift claims and releases this many at once, because each access to the tracker
// waits for another thread's insertion into the index.
constexpr size_t kBatchRangeCount = 6;
constexpr uint64_t kMinBatchedVersionCount = 64 * VersionSet::kChunkSize;

struct ClaimedRange {
  VersionRange range;
  std::vector<Version> versions;
};

struct FinishedRange {
  VersionRange range;
  bool is_restored;
};

// The restoration of one claimed range. Versions that it does not complete stay pending.
class RangeRestorer {
 public:
  // Indexes the intact stored vectors, and asks a donor for the others.
  RangeRestorer(SpaceVectors& vectors, SourceComparison& comparison, DonorTable& donors, VersionRange range,
                std::span<const Version> claimed)
      : vectors_(vectors), comparison_(comparison), range_(range) {
    if (!view_) {
      return;
    }
    auto unrestored = load_stored_vectors(range, claimed);
    if (!unrestored) {
      vectors_.get_replica().report_source_damage(unrestored.error());
    } else if (unrestored->empty() || vectors_.get_trusted_embedder()) {
      copy_.emplace(vectors_, donors, std::move(*unrestored));
    }
  }

  bool is_waiting_for_donor() const { return copy_ && copy_->has_open_request(); }
  // These two require is_waiting_for_donor().
  bool has_reply() const { return copy_->has_reply(); }
  void receive_reply() { copy_->receive_reply(); }

  // Embeds the vectors that no donor has supplied. The caller has to release the range.
  FinishedRange finish_range() {
    const Result<bool> is_restored = copy_ ? reembed(copy_->get_missing_records()) : false;
    if (!is_restored) {
      vectors_.get_replica().report_source_damage(is_restored.error());
    } else if (*is_restored) {
      vectors_.count_damage_on_disk(damaged_count_);
    }
    return {range_, is_restored.value_or(false)};
  }

 private:
  // Indexes the vectors that match their digests. Returns the records whose vector is missing or wrong.
  Result<std::vector<PassageRecord>> load_stored_vectors(VersionRange range,
                                                         std::span<const Version> claimed) {
    const SpaceId space = vectors_.get_space();
    std::vector<PassageRecord> intact_records;
    intact_records.reserve(claimed.size());  // The rows point into it.
    std::vector<VectorRow> rows;
    std::vector<Version> dead;
    std::vector<Version> undigested;

    std::vector<PassageRecord> unrestored;
    unrestored.reserve(claimed.size());
    auto next_claimed = claimed.begin();
    const bool supplies_tree = !comparison_.is_tree_complete();
    SourceTree::LeafSums sums;
    DRIFTLESS_RETURN_IF_ERROR(
        view_->visit_vectors(space, range, [&](PassageRecord& record, const StoredVector* stored) {
          if (supplies_tree) {
            sums.add_record(record);
          }
          while (next_claimed != claimed.end() && *next_claimed < record.version) {
            dead.push_back(*next_claimed++);
          }
          if (next_claimed == claimed.end() || *next_claimed != record.version) {
            return true;
          }
          ++next_claimed;
          const std::optional<uint64_t> digest = record.find_digest(space);
          if (!digest) {
            undigested.push_back(record.version);
          } else if (stored && stored->measured_space == space &&
                     compute_vector_digest(stored->vector) == *digest) {
            rows.push_back({&intact_records.emplace_back(std::move(record)), stored->vector});
          } else {
            if (stored && damaged_count_++ == 0) {
              vectors_.record_damage_on_disk(record.version);
            }
            unrestored.push_back(std::move(record));
          }
          return true;
        }));
    dead.insert(dead.end(), next_claimed, claimed.end());
    if (supplies_tree) {
      comparison_.add_restored_records(*view_, range, sums);
    }

    vectors_.store_rows(rows, VectorSource::kDisk);
    if (dead.empty() && undigested.empty()) {
      return unrestored;
    }
    vectors_.update_tracker([&](RepairTracker& tracker) {
      for (const Version version : dead) {
        if (tracker.get_pending().complete(version)) {
          tracker.require_position(LogPosition{view_->get_state().applied_position()});
        }
      }
      for (const Version version : undigested) {
        tracker.mark_undigested(version);
      }
    });
    return unrestored;
  }

  // Appends each record to rows if its new vector matches its digest, and otherwise to disputed.
  Status embed_unit(MonitoredEmbedder& embedder, std::span<const PassageRecord> records,
                    std::vector<VectorRow>& rows, PassageBatch& disputed) {
    const Result<std::vector<std::string>> texts = view_->read_texts(records);
    DRIFTLESS_RETURN_IF_ERROR(texts);
    std::vector<const PassageRecord*> record_pointers(records.size());
    std::iota(record_pointers.begin(), record_pointers.end(), records.data());
    for (VectorRow& row : compute_rows(embedder, vectors_.get_replica().node.vector_cache, record_pointers,
                                       std::vector<std::string_view>(texts->begin(), texts->end()))) {
      if (compute_vector_digest(row.vector) == row.record->find_digest(vectors_.get_space())) {
        rows.push_back(std::move(row));
      } else {
        disputed.records.push_back(*row.record);
        disputed.texts.push_back((*texts)[row.record - records.data()]);
      }
    }
    return {};
  }

  // Returns false if the range has to be tried again later. Fails if the store cannot be read.
  Result<bool> reembed(std::span<const PassageRecord> records) {
    if (records.empty()) {
      return true;
    }
    const auto embedder = vectors_.get_trusted_embedder();
    if (!embedder) {
      return false;
    }
    std::vector<VectorRow> rows;
    PassageBatch disputed;
    Status status;
    // A damaged text or a dispute ends the range, but the units before it are stored.
    for (const std::span<const PassageRecord> unit : split_into_work_units(records)) {
      if (status && disputed.records.empty()) {
        status = embed_unit(*embedder, unit, rows, disputed);
      }
    }
    vectors_.store_rows(rows, VectorSource::kReembedded);
    DRIFTLESS_RETURN_IF_ERROR(status);
    if (disputed.records.empty()) {
      return true;
    }
    // Either the embedder or the digest is wrong.
    if (!embedder->is_drifted()) {
      const auto arbiter_vectors = arbitrate_logged_digests(vectors_, disputed, /*may_forward=*/true);
      if (arbiter_vectors && *arbiter_vectors != embedder->embed(disputed.view_texts(), Precision::kExact)) {
        embedder->mark_drifted({Detector::kVectorStore, "a re-embedded code differs from the arbiter's"});
      }
    }
    return false;
  }

  SpaceVectors& vectors_;
  SourceComparison& comparison_;
  const VersionRange range_;
  // It is created after the claim, so it is at least as new as every claimed version.
  const std::shared_ptr<const ShardView> view_ = vectors_.create_view();
  std::optional<VectorCopy> copy_;  // Unset if the range has to be tried again later.
  size_t damaged_count_ = 0;
};

std::vector<ClaimedRange> claim_ranges(SpaceVectors& vectors) {
  ReplicaContext& replica = vectors.get_replica();
  const ChunkRanking ranking = replica.get_role().get_ranking();
  std::vector<ClaimedRange> claims;
  vectors.update_tracker([&](RepairTracker& tracker) {
    const bool is_batched =
        !tracker.needs_repair_grant() && tracker.get_pending().get_size() >= kMinBatchedVersionCount;
    while (claims.size() < (is_batched ? kBatchRangeCount : 1)) {
      const std::optional<VersionRange> range =
          tracker.claim_pending(replica.may_repair(), Clock::now(), ranking);
      if (!range) {
        return;
      }
      claims.push_back({*range, tracker.get_pending().list_claimed(*range)});
    }
  });
  return claims;
}

void release_ranges(SpaceVectors& vectors, std::span<const FinishedRange> ranges) {
  vectors.update_tracker([&](RepairTracker& tracker) {
    for (const auto& [range, is_restored] : ranges) {
      tracker.get_pending().release(range);
      if (!is_restored) {
        tracker.postpone(Clock::now());
      }
    }
  });
}

}  // namespace

bool run_restore_step(SpaceVectors& vectors, SourceComparison& comparison, DonorTable& donors) {
  std::list<RangeRestorer> waiting_restorers;
  std::vector<FinishedRange> finished_ranges;
  const auto finish_unless_waiting = [&](std::list<RangeRestorer>::iterator restorer) {
    if (!restorer->is_waiting_for_donor()) {
      finished_ranges.push_back(restorer->finish_range());
      waiting_restorers.erase(restorer);
    }
  };
  bool may_claim = true;
  do {
    auto restorer = std::ranges::find_if(waiting_restorers, &RangeRestorer::has_reply);
    if (restorer == waiting_restorers.end() && may_claim && waiting_restorers.size() < kMaxOpenRangeCount) {
      const std::vector<ClaimedRange> claims = claim_ranges(vectors);
      for (const auto& [range, versions] : claims) {
        finish_unless_waiting(
            waiting_restorers.emplace(waiting_restorers.end(), vectors, comparison, donors, range, versions));
      }
      may_claim = !claims.empty() && waiting_restorers.size() + finished_ranges.size() < kMaxStepRangeCount;
    } else {
      restorer = restorer == waiting_restorers.end() ? waiting_restorers.begin() : restorer;
      restorer->receive_reply();
      finish_unless_waiting(restorer);
    }
  } while (!waiting_restorers.empty());
  if (finished_ranges.empty()) {
    return false;
  }
  release_ranges(vectors, finished_ranges);
  return true;
}

}  // namespace driftless
