#include "search/sample/sample_plan.h"

#include <algorithm>
#include <cmath>

#include "common/hash.h"
#include "common/passages/document_id.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

// journal/search-sample.md has the measurements behind these three. The share is about the largest at which
// the sample's third document is a safe threshold for k = 10.
constexpr double kDefaultShare = 0.02;
constexpr size_t kMinGroupCount = 8;
constexpr double kMinPassageCount = 1'000'000;

// Each part has a fixed cost in every search.
constexpr size_t kMaxSourceCount = 16;
constexpr double kMinShare = 1e-9;
constexpr double kEstimatedPassageBytes = 200;
constexpr double kMinFittedRatio = 0.05;
// The hash has to be independent of the one that selects the shard.
constexpr uint64_t kSampleHashSeed = 0x73616d706c65;

// Of a part's passages.
constexpr double kMaxRemovedRatio = 0.02;
constexpr double kMaxAddedRatio = 0.1;
// After any change, so that a few deleted documents cannot mislead the same searches for long.
constexpr Duration kMaxChangedAge = 6h;

constexpr Duration kQuietPeriod = 3s;
// A shard is quiet while it would take over 1 / kMaxQuietRatio periods to double.
constexpr double kMaxQuietRatio = 3e-4;
constexpr double kMaxQuietWriteCount = 50;

double scale_hash(uint64_t hash) {
  return std::ldexp(static_cast<double>(hash >> 11), -53);
}

// It is negative if `current` is from a replica that lags.
double count_writes(const ShardCounts& previous, const ShardCounts& current) {
  return static_cast<double>(current.last_version) - static_cast<double>(previous.last_version);
}

}  // namespace

double choose_sample_share(const SampleOptions& options, size_t group_count) {
  return options.share.value_or(group_count >= kMinGroupCount ? kDefaultShare : 0);
}

size_t compute_sample_limit(const SampleOptions& options, const MemoryUsage& memory) {
  return options.max_size_bytes.value_or(
      std::min(memory.total_bytes / 4, (memory.sample_bytes + memory.available_bytes) / 3));
}

bool is_memory_scarce(const SampleOptions& options, const MemoryUsage& memory) {
  return !options.max_size_bytes && memory.available_bytes < memory.sample_bytes;
}

bool is_sample_profitable(const SampleOptions& options, double passage_count) {
  return options.share || passage_count >= kMinPassageCount;
}

std::vector<SampleSource> select_sample_sources(const ShardMap& shard_map, std::string_view gateway_name,
                                                double share) {
  std::vector<std::pair<uint64_t, ShardId>> ranking;
  for (const ShardId shard : shard_map.get_shards()) {
    ranking.emplace_back(hash_bytes(gateway_name, to_underlying(shard)), shard);
  }
  std::ranges::sort(ranking);
  std::vector<SampleSource> sources;
  for (const auto& [rank, shard] : ranking) {
    if (share < kMinShare || sources.size() == kMaxSourceCount) {
      break;
    }
    const double shard_share = shard_map.compute_key_share(shard);
    sources.push_back({shard, shard_share, share + kMinShare >= shard_share ? 1 : share / shard_share});
    share -= sources.back().get_share();
  }
  return sources;
}

std::optional<SampleSource> fit_sample_source(SampleSource source, uint64_t passage_count,
                                              size_t available_bytes) {
  const double fraction = static_cast<double>(available_bytes) /
                          (kEstimatedPassageBytes * static_cast<double>(passage_count + 1));
  if (fraction < kMinFittedRatio * source.fraction) {
    return std::nullopt;
  }
  source.fraction = std::min(source.fraction, fraction);
  return source;
}

bool is_passage_sampled(std::string_view passage_id, double fraction) {
  return fraction >= 1 || scale_hash(hash_bytes(get_routing_key(passage_id), kSampleHashSeed)) < fraction;
}

SampleFreshness classify_sample_part(const ShardCounts& loaded, const ShardCounts& current) {
  const auto loaded_count = static_cast<double>(loaded.passage_count);
  const double added_count = static_cast<double>(current.passage_count) - loaded_count;
  // A write that has not added a passage has replaced one.
  const double removed_count = std::abs(count_writes(loaded, current) - added_count);
  if (removed_count > kMaxRemovedRatio * loaded_count) {
    return SampleFreshness::kMisleading;
  }
  const bool is_old = removed_count > 0 && current.time - loaded.time > kMaxChangedAge;
  return is_old || added_count > kMaxAddedRatio * loaded_count ? SampleFreshness::kIncomplete
                                                               : SampleFreshness::kCurrent;
}

void BulkWriteDetector::record_counts(const ShardCounts& counts) {
  if (!period_start_) {
    period_start_ = counts;
    return;
  }
  const double change_count =
      std::max(count_writes(*period_start_, counts),
               static_cast<double>(period_start_->passage_count) - static_cast<double>(counts.passage_count));
  if (change_count > kMaxQuietWriteCount + kMaxQuietRatio * static_cast<double>(counts.passage_count)) {
    is_quiet_ = false;
    period_start_ = counts;
  } else if (counts.time - period_start_->time >= kQuietPeriod) {
    is_quiet_ = true;
    period_start_ = counts;
  }
}

}  // namespace driftless
