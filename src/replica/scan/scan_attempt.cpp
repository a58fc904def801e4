#include "replica/scan/scan_attempt.h"

#include "search/merge.h"

#include <algorithm>
#include <atomic>

#include "replica/scan/scan_messages.h"
#include "replica/selection/text_search.h"

namespace driftless {
namespace {

bool has_drifted(const ScannedShard& shard) {
  return shard.snapshot && !shard.snapshot->is_still_verified();
}

// Such a hit stands apart from the copies of its text. See PassageRecord::get_indexed_text_digest.
bool has_hit_without_digest(const ScannedShard& shard, const IndexHits& hits) {
  return shard.snapshot && std::ranges::any_of(hits, [&](const IndexHit& hit) {
           return absl::Uint128High64(hit.text_digest) == 0 &&
                  std::ranges::any_of(shard.snapshot->index->get_segments(), [&](const SegmentView& view) {
                    return view.segment.get() == hit.location.segment;
                  });
         });
}

}  // namespace

std::shared_ptr<ScanAttempt> ScanAttempt::start(std::shared_ptr<const ScanContext> context,
                                                std::vector<ScannedShard> shards, size_t first_query_index,
                                                size_t query_count,
                                                std::shared_ptr<const ConflictCheck> conflicts) {
  std::vector<SelectedShard> snapshots;
  snapshots.reserve(shards.size());
  for (const ScannedShard& shard : shards) {
    if (shard.snapshot) {
      snapshots.push_back({shard.shard, shard.snapshot->index});
    }
  }
  auto attempt = std::make_shared<ScanAttempt>(context, std::move(shards), std::move(conflicts));
  const size_t end_index = first_query_index + query_count;
  for (size_t begin = first_query_index, end = 0; begin < end_index; begin = end) {
    const auto members = context->member_queries.lower_bound(begin);
    end = members == context->member_queries.end() ? end_index
                                                   : std::clamp(members->first, begin + 1, end_index);
    if (snapshots.empty()) {
      for (size_t index = begin; index < end; ++index) {
        attempt->receive_result(index, {IndexHits()});
      }
    } else if (context->member_queries.contains(begin)) {
      attempt->submit_with_members(snapshots, begin);
    } else {
      submit_searches(context->engine, context->text_workers, snapshots,
                      std::span(context->queries).subspan(begin, end - begin), context->deadline,
                      [attempt, begin](size_t index, Result<IndexHits> hits) {
                        attempt->receive_result(begin + index, {std::move(hits)});
                      });
    }
  }
  return attempt;
}

void ScanAttempt::submit_with_members(const std::vector<SelectedShard>& snapshots, size_t query_index) {
  struct PendingResults {
    std::vector<Result<IndexHits>> results;  // Parallel to queries.
    std::atomic<size_t> finished_count = 0;
  };
  std::vector<IndexQuery> queries = context_->member_queries.at(query_index);
  queries.push_back(context_->queries[query_index]);
  const auto pending = std::make_shared<PendingResults>();
  pending->results.resize(queries.size());
  const auto on_result = [self = shared_from_this(), pending, query_index](size_t index,
                                                                           Result<IndexHits> hits) {
    std::vector<Result<IndexHits>>& results = pending->results;
    results[index] = std::move(hits);
    if (++pending->finished_count != results.size()) {
      return;
    }
    if (const auto failure = std::ranges::find(results, false, &Result<IndexHits>::has_value);
        failure != results.end()) {
      self->receive_result(query_index, {std::move(*failure)});
      return;
    }
    QueryResult result{std::move(results.back())};
    for (Result<IndexHits>& member_hits : std::span(results).first(results.size() - 1)) {
      result.member_hits.push_back(std::move(*member_hits));
    }
    self->receive_result(query_index, std::move(result));
  };
  submit_searches(context_->engine, context_->text_workers, snapshots, queries, context_->deadline,
                  on_result);
}

ScanAttempt::ScanAttempt(std::shared_ptr<const ScanContext> context, std::vector<ScannedShard> shards,
                         std::shared_ptr<const ConflictCheck> conflicts)
    : context_(std::move(context)), shards_(std::move(shards)), conflicts_(std::move(conflicts)) {
  for (const ScannedShard& shard : shards_) {
    schema_version_ = std::max(schema_version_, shard.schema_version);
    if (!shard.snapshot) {
      exclusions_.push_back({shard.shard, shard.snapshot.error()});
    }
  }
}

void ScanAttempt::confirm() {
  MutexLock lock(mutex_);
  is_confirmed_ = true;
  auto results = std::exchange(withheld_results_, {});
  lock.unlock();
  for (auto& [query_index, result] : results) {
    send_reply(query_index, std::move(result));
  }
}

void ScanAttempt::receive_result(size_t query_index, QueryResult result) {
  if (const MutexLock lock(mutex_); !is_confirmed_) {
    withheld_results_.emplace_back(query_index, std::move(result));
    return;
  }
  send_reply(query_index, std::move(result));
}

bool ScanAttempt::conflicts_with_writes(size_t query_index, const QueryResult& result) const {
  for (size_t index = 0; index < result.member_hits.size(); ++index) {
    if (has_conflict(conflicts_->writes, context_->member_queries.at(query_index)[index],
                     result.member_hits[index])) {
      return true;
    }
  }
  return has_conflict(conflicts_->writes, context_->queries[query_index], result.hits);
}

void ScanAttempt::send_reply(size_t query_index, QueryResult result) const {
  Result<IndexHits>& hits = result.hits;
  const auto has_invalid_hits = [&](const ScannedShard& shard) {
    return has_drifted(shard) ||
           (hits && context_->queries[query_index].collapse && has_hit_without_digest(shard, *hits));
  };
  if (std::ranges::any_of(shards_, has_invalid_hits)) {
    // The hits of such a shard may have displaced others, so the remaining shards are scanned again.
    std::vector<ScannedShard> shards = shards_;
    for (ScannedShard& shard : shards) {
      if (has_invalid_hits(shard)) {
        shard.snapshot =
            tl::unexpected(has_drifted(shard) ? proto::EXCLUSION_DRIFTED : proto::EXCLUSION_UNVERIFIED);
      }
    }
    start(context_, std::move(shards), query_index, 1, conflicts_)->confirm();
    return;
  }
  if (conflicts_ && conflicts_with_writes(query_index, result)) {
    conflicts_->on_conflict(query_index);
    return;
  }
  if (const std::optional<uint64_t>& version = context_->queries[query_index].schema_version;
      version && schema_version_ > version) {
    hits = make_error(ErrorCode::kInvalidArgument, "{}", kOldSchemaRejection);
  }
  QueryReply reply{.query_index = static_cast<uint32_t>(query_index)};
  if (!hits && hits.error().code == ErrorCode::kTooLarge) {
    reply.rejection = make_tie_error().message;
  } else if (!hits && hits.error().code == ErrorCode::kInvalidArgument) {
    reply.rejection = hits.error().message;
  }
  if (hits) {
    reply.excluded = exclusions_;
    reply.hits = convert_index_hits(context_->queries[query_index], std::move(*hits));
    for (IndexHits& member_hits : result.member_hits) {
      for (SearchHit& hit : convert_index_hits(context_->queries[query_index], std::move(member_hits))) {
        reply.hits.emplace_back(std::move(hit)).is_member = true;
      }
    }
  } else {
    for (const ScannedShard& shard : shards_) {
      reply.excluded.push_back(
          {shard.shard, shard.snapshot ? get_exclusion_reason(hits.error().code) : shard.snapshot.error()});
    }
  }
  context_->replies->add_reply(std::move(reply));
}

}  // namespace driftless
