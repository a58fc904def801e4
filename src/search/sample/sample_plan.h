// Decides which passages a gateway keeps as its search sample, and when it reads them again.
//
// The sample consists of parts, each with some or all documents of one shard. A document's hash decides
// whether it is in the sample, so each is with the same probability, which is the sample's share.
#pragma once

#include <chrono>
#include <optional>
#include <string_view>
#include <vector>

#include "common/types.h"
#include "placement/shard_map.h"

namespace driftless {

struct SampleOptions {
  // Of all documents. If it is unset, only a wide and large cluster has a sample.
  std::optional<double> share;
  // If it is unset, the limit follows the memory that other processes leave.
  std::optional<size_t> max_size_bytes;
};

// Of the machine, or of the container.
struct MemoryUsage {
  size_t total_bytes = 0;
  size_t available_bytes = 0;
  size_t sample_bytes = 0;
};

// Returns the size up to which the sample may grow.
size_t compute_sample_limit(const SampleOptions& options, const MemoryUsage& memory);

// Whether the sample has to shrink, because other processes have grown. A load within the limit never
// causes that, even at its peak.
bool is_memory_scarce(const SampleOptions& options, const MemoryUsage& memory);

// Returns the share that the sample should have in a cluster of group_count groups of nodes.
double choose_sample_share(const SampleOptions& options, size_t group_count);

// Whether a cluster of about passage_count passages gains from a sample.
bool is_sample_profitable(const SampleOptions& options, double passage_count);

struct SampleSource {
  ShardId shard{};
  double shard_share = 0;  // Of all documents.
  double fraction = 1;     // Of the shard's documents.

  double get_share() const { return shard_share * fraction; }
};

// Returns sources that add up to `share`, or to less if that would take too many. They depend on
// gateway_name, so that the gateways load from different nodes.
std::vector<SampleSource> select_sample_sources(const ShardMap& shard_map, std::string_view gateway_name,
                                                double share);

// Returns the source with the fraction that is expected to fit in available_bytes, or nothing if that would
// be too small to be worth a part.
std::optional<SampleSource> fit_sample_source(SampleSource source, uint64_t passage_count,
                                              size_t available_bytes);

// True for `fraction` of all documents, and equal for the passages of one.
bool is_passage_sampled(std::string_view passage_id, double fraction);

// The counters of a shard, as one of its replicas has reported them.
struct ShardCounts {
  Version last_version = 0;
  uint64_t passage_count = 0;
  TimePoint time;
};

enum class SampleFreshness {
  kCurrent,
  kIncomplete,  // It still gives safe thresholds, and serves until it is read again.
  kMisleading,  // Too many of its passages no longer exist.
};

SampleFreshness classify_sample_part(const ShardCounts& loaded, const ShardCounts& current);

// Tells when a shard's bulk writes have ended. Until then, a part would be outdated before it is complete.
class BulkWriteDetector {
 public:
  void record_counts(const ShardCounts& counts);
  bool is_quiet() const { return is_quiet_; }

 private:
  std::optional<ShardCounts> period_start_;
  bool is_quiet_ = false;
};

}  // namespace driftless
