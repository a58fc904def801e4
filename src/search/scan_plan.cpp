#include "search/scan_plan.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>

#include "common/limits.h"
#include "common/passages/document_id.h"

namespace driftless {
namespace {

// Of each guess. A repeated scan doubles a search's latency, so it has to stay out of the 99th percentile.
constexpr double kMaxRepetitionProbability = 1e-3;
// Of a search that needs a fetch although its replies had texts. Counts are integers, so the average is less
// than half of it.
constexpr double kMaxFetchProbability = 0.0065;
constexpr double kMaxPooledFetchProbability = 4e-3;
// The texts of one reply that are expected to lose the merge. Only an overloaded gateway has batches with
// more, and there a fetch costs less than their bytes. See journal/reply-bytes.md.
constexpr double kMaxSpareTextCount = 384;
// Only a reply with fewer than k hits shows that its peer has no more.
constexpr uint32_t kMaxCollapsedScanK = kMaxCollapsedHitCount + 1;

// Follows every ID, which is UTF-8.
constexpr std::string_view kLastId = "\xff";

// Returns the least count, up to k + 1, such that `share` of the passages holds that many of the top k with
// at most max_probability.
uint32_t compute_rare_count(uint32_t k, double share, double max_probability) {
  if (share > 0.5) {
    return k + 1;
  }
  double probability = std::pow(1 - share, k);  // Of exactly `count`.
  double tail_probability = 1;                  // Of at least `count`.
  uint32_t count = 0;
  for (; count <= k && tail_probability > max_probability; ++count) {
    tail_probability -= probability;
    probability *= share / (1 - share) * (k - count) / (count + 1);
  }
  return count;
}

double count_spare_texts(const ScanLimits& limits, double share) {
  // Few hits reach a threshold.
  return limits.threshold ? 0 : std::max(0.0, limits.text_count - share * limits.k);
}

// A hit's rank among the documents of its peer and of the sample together tells better whether it wins. So as
// many texts leave fewer fetches.
void pool_text_count(ScanLimits& limits, const SearchJob& job, double share) {
  const double pooled_share = share + job.sample_share;
  const uint32_t count =
      compute_rare_count(limits.k, pooled_share, kMaxPooledFetchProbability * pooled_share) - 1;
  if (count * share / pooled_share < limits.text_count + 0.5) {
    limits.text_count = std::min(count, kMaxOrdinaryK);
    limits.sampled_distances = job.sampled_distances;
  }
}

void apply_guess(ScanPlan& plan, double share) {
  ScanLimits& limits = plan.limits;
  if (limits.may_guess && plan.job &&
      plan.job->guessed_max_distance.value_or(UINT32_MAX) < plan.job->max_distance) {
    if (limits.text_count != 0 && plan.job->sample_share > 0) {
      pool_text_count(limits, *plan.job, share);
    }
    const HitPosition guess{*plan.job->guessed_max_distance, std::string(kLastId)};
    limits.threshold = std::min(limits.threshold.value_or(guess), guess);
  }
}

}  // namespace

ScanLimits plan_scan(const SearchJob& job) {
  const SearchRequest& request = *job.request;
  // To collapse by field, the merge needs the hits of the previous pages too, since their values may recur
  // after the cursor on another peer.
  const uint32_t previous_hit_count = request.cursor ? request.cursor->hit_count : 0;
  return {
      .k = request.is_collapsed() ? std::min(request.k + previous_hit_count, kMaxCollapsedScanK) : request.k,
      .text_count = previous_hit_count == 0 ? request.k : 0,
      // Every peer may hold a passage of each collapsed hit.
      .may_guess = !request.is_collapsed()};
}

Result<ScanLimits> plan_repeated_scan(const SearchJob& job, const ScanLimits& previous,
                                      std::span<const SearchHit> hits) {
  if (previous.k == kMaxCollapsedScanK) {
    return make_error(ErrorCode::kInvalidArgument,
                      "collapse by field pages through at most {} hits: narrow the filter",
                      kMaxCollapsedHitCount);
  }
  ScanLimits limits = plan_scan(job);
  limits.may_guess = false;
  if (job.request->is_collapsed()) {
    limits.k = std::min(2 * previous.k, kMaxCollapsedScanK);
  } else if (hits.size() == limits.k) {
    limits.threshold = {hits.back().distance, hits.back().id};
  }
  return limits;
}

uint32_t choose_sample_rank(uint32_t k, double sample_share, const RouteTable& routes) {
  // The sample may have documents of excluded shards. The guess fails only if the sample's document precedes
  // the k-th hit.
  const double searched_share = static_cast<double>(std::max<size_t>(routes.searchable_shard_count, 1)) /
                                static_cast<double>(routes.all_shards->size());
  return compute_rare_count(k - 1, sample_share / searched_share, kMaxRepetitionProbability);
}

void plan_call(std::span<ScanPlan> plans, double share, size_t max_spare_text_count) {
  double spare_text_count = 0;
  for (ScanPlan& plan : plans) {
    ScanLimits& limits = plan.limits;
    limits.text_count = std::min(limits.text_count, kMaxOrdinaryK);
    if (limits.text_count != 0) {
      // A union bound covers the 1 / share peers.
      limits.text_count =
          std::min(limits.text_count, compute_rare_count(limits.k, share, kMaxFetchProbability * share) - 1);
    }
    if (count_spare_texts(limits, share) > share * static_cast<double>(max_spare_text_count)) {
      limits.text_count = 0;
    }
    spare_text_count += count_spare_texts(limits, share);
    if (limits.may_guess) {
      const uint32_t document_count = compute_rare_count(limits.k, share, kMaxRepetitionProbability * share);
      limits.max_document_count = document_count < limits.k ? document_count : 0;
    }
  }
  // The searches with the most spare texts fetch theirs instead, so that they cost no other search a round
  // trip.
  while (spare_text_count > kMaxSpareTextCount) {
    const auto count_plan_texts = [&](const ScanPlan& plan) { return count_spare_texts(plan.limits, share); };
    const double max_count = count_plan_texts(*std::ranges::max_element(plans, {}, count_plan_texts));
    for (ScanPlan& plan : plans) {
      if (count_plan_texts(plan) == max_count) {
        spare_text_count -= max_count;
        plan.limits.text_count = 0;
      }
    }
  }
  // Last, because unlike the threshold of a retry, a guess leaves most of the spare texts.
  for (ScanPlan& plan : plans) {
    apply_guess(plan, share);
  }
}

size_t count_leading_hits(std::span<const SearchHit> hits, uint32_t document_count) {
  if (hits.size() <= document_count) {
    return hits.size();
  }
  absl::InlinedVector<std::string_view, 16> document_ids;
  for (size_t index = 0; index < hits.size(); ++index) {
    const std::optional<PassageLocation> location = parse_passage_id(hits[index].id);
    if (!location || std::ranges::find(document_ids, location->document_id) == document_ids.end()) {
      if (document_ids.size() == document_count) {
        return index;
      }
      document_ids.push_back(location ? location->document_id : "");
    }
  }
  return hits.size();
}

uint32_t count_documents_with_text(std::span<const SearchHit> hits, const ScanLimits& limits) {
  if (limits.sampled_distances.empty()) {
    return limits.text_count;
  }
  hits = hits.first(std::min<size_t>(hits.size(), kMaxOrdinaryK));
  for (uint32_t count = 0; count < limits.text_count; ++count) {
    const size_t index = count_leading_hits(hits, count);
    if (index == hits.size()) {
      break;
    }
    // A sampled document with the distance of a hit may be that hit's.
    const auto is_displacing = [&](uint32_t distance) {
      return distance < hits[index].distance &&
             !std::ranges::binary_search(hits, distance, {}, &SearchHit::distance);
    };
    if (count + std::ranges::count_if(limits.sampled_distances, is_displacing) >= limits.text_count) {
      return count;
    }
  }
  return limits.text_count;
}

size_t count_hits_with_text(std::span<const SearchHit> hits, uint32_t text_count) {
  return count_leading_hits(hits.first(std::min<size_t>(hits.size(), kMaxOrdinaryK)), text_count);
}

void limit_reply_documents(QueryReply& reply, uint32_t max_document_count) {
  if (max_document_count == 0) {
    return;
  }
  if (const size_t index = count_leading_hits(reply.hits, max_document_count - 1);
      index < reply.hits.size()) {
    reply.hits.resize(index + 1);
    reply.threshold = {reply.hits.back().distance, reply.hits.back().id};
  }
}

}  // namespace driftless
