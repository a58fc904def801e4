#include "repair/scrub/source_comparison.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "common/metrics.h"
#include "replica/vectors/version_set.h"

namespace driftless {
namespace {

constexpr Version kChunkSize = VersionSet::kChunkSize;
constexpr size_t kBuildStepChunkCount = 2;
// The tree of a smaller replica is built at once. That of a larger one waits this long for the next range of
// a restore, which is longer than the layout of the shard before takes.
constexpr uint64_t kMinDeferredPassageCount = 100'000;
constexpr Duration kBuildDeferral = std::chrono::seconds(5);
constexpr Duration kRequestTimeout = std::chrono::milliseconds(250);
// After a comparison that timeouts left without a majority. A request blocks the node's other scrubs.
constexpr Duration kSlowRequestTimeout = std::chrono::seconds(2);
constexpr Duration kApplyLag = std::chrono::milliseconds(200);
constexpr Duration kRetryDelay = std::chrono::seconds(5);

bool is_agreement(ComparisonResult result) {
  return result == ComparisonResult::kConfirmed || result == ComparisonResult::kUncontested;
}

}  // namespace

SourceComparison::SourceComparison(ReplicaContext& replica)
    : replica_(replica),
      initial_view_(replica.store->create_view()),
      initial_end_(initial_view_->get_state().last_version() + 1),
      is_large_(initial_view_->get_state().passage_count() >= kMinDeferredPassageCount),
      tree_(LogPosition{initial_view_->get_state().applied_position()}),
      chunks_((initial_end_ + kChunkSize - 1) / kChunkSize) {
  defer_build();
}

void SourceComparison::defer_build() const {
  if (is_large_) {
    replica_.node.tree_deferral_end_time = Clock::now() + kBuildDeferral;
  }
}

void SourceComparison::apply(std::span<const AppliedEntry> entries) {
  const MutexLock lock(tree_mutex_);
  const auto mark_changed = [&](const std::optional<PassageRecord>& record)
                                EXCLUSIVE_LOCKS_REQUIRED(tree_mutex_) {
                                  if (record && record->version / kChunkSize < chunks_.size()) {
                                    ChunkState& state = chunks_[record->version / kChunkSize];
                                    state = std::max(state, ChunkState::kChanged);
                                  }
                                };
  for (const AppliedEntry& entry : entries) {
    tree_.apply(entry);
    for (const PassageChange& change : entry.changes) {
      mark_changed(change.previous);
      mark_changed(change.current);
    }
  }
}

void SourceComparison::add_restored_records(const ShardView& view, VersionRange range,
                                            const SourceTree::LeafSums& records) {
  const size_t chunk = range.begin / kChunkSize;
  const MutexLock lock(tree_mutex_);
  if (chunk >= chunks_.size() || chunks_[chunk] != ChunkState::kMissing) {
    return;
  }
  // A view that is ahead of the tree may have changes that apply() has yet to mark.
  if (range.begin > std::max<Version>(1, chunk * kChunkSize) ||
      range.end != std::min(initial_end_, (chunk + 1) * kChunkSize) ||
      LogPosition{view.get_state().applied_position()} > tree_.get_position()) {
    chunks_[chunk] = ChunkState::kChanged;
    return;
  }
  chunks_[chunk] = ChunkState::kAdded;
  ++added_chunk_count_;
  tree_.add_initial_records(records);
  initial_record_count_ += records.get_record_count();
  defer_build();
}

std::optional<size_t> SourceComparison::take_due_chunk() {
  const bool is_deferred = is_large_ && Clock::now() < replica_.node.tree_deferral_end_time.load();
  const MutexLock lock(tree_mutex_);
  auto due = std::ranges::find(chunks_, ChunkState::kChanged);
  due = due != chunks_.end() || is_deferred ? due : std::ranges::find(chunks_, ChunkState::kMissing);
  if (due == chunks_.end()) {
    return std::nullopt;
  }
  *due = ChunkState::kAdded;
  ++added_chunk_count_;
  return due - chunks_.begin();
}

Status SourceComparison::add_chunk(size_t chunk) {
  SourceTree::LeafSums records;
  DRIFTLESS_RETURN_IF_ERROR(initial_view_->visit_records({chunk * kChunkSize, (chunk + 1) * kChunkSize},
                                                         [&](const PassageRecord& record) {
                                                           records.add_record(record);
                                                           return true;
                                                         }));
  const MutexLock lock(tree_mutex_);
  tree_.add_initial_records(records);
  initial_record_count_ += records.get_record_count();
  return {};
}

bool SourceComparison::run_build_step() {
  const MutexLock step_lock(step_mutex_, std::try_to_lock);
  if (!step_lock || !initial_view_) {
    return false;
  }
  Status status;
  size_t chunk_count = 0;
  for (std::optional<size_t> chunk;
       status && chunk_count < kBuildStepChunkCount && (chunk = take_due_chunk()); ++chunk_count) {
    status = add_chunk(*chunk);
  }
  MutexLock lock(tree_mutex_);
  const uint64_t record_count = initial_record_count_;
  if (status && added_chunk_count_ < chunks_.size()) {
    return chunk_count > 0;
  }
  chunks_ = std::vector<ChunkState>();
  lock.unlock();
  const uint64_t passage_count = std::exchange(initial_view_, nullptr)->get_state().passage_count();
  if (status && record_count != passage_count) {
    status = make_error(ErrorCode::kCorruption, "passage record count mismatch: expected={}, actual={}",
                        passage_count, record_count);
  }
  is_tree_complete_ = status.has_value();
  if (!status) {
    replica_.report_source_damage(status.error());
  }
  return true;
}

bool SourceComparison::run_comparison_step() {
  const MutexLock step_lock(step_mutex_, std::try_to_lock);
  if (!step_lock) {
    return false;
  }
  const ReplicaRole role = replica_.get_role();
  const bool is_result_outdated =
      (is_agreement(result_) && has_peer_found_difference_) ||
      (result_ != ComparisonResult::kConfirmed && role.serving_epoch != compared_epoch_) ||
      (result_ == ComparisonResult::kConfirmed && role.is_unconfirmed_copy);
  if (Clock::now() < next_comparison_time_ && (comparison_position_ || !is_result_outdated)) {
    return false;
  }
  MutexLock tree_lock(tree_mutex_);
  if (!is_tree_complete_) {
    return false;
  }
  // The position is chosen one step ahead, so that the other replicas have time to apply it.
  if (!comparison_position_) {
    comparison_position_ = tree_.get_position();
    next_comparison_time_ = Clock::now() + kApplyLag;
    return false;
  }
  tree_lock.unlock();
  const LogPosition position = *std::exchange(comparison_position_, std::nullopt);
  has_peer_found_difference_ = false;
  compared_epoch_ = role.serving_epoch;
  result_ =
      role.serving_epoch == Epoch{} ? ComparisonResult::kInconclusive : compare_with_peers(role, position);
  next_comparison_time_ = Clock::now() + (result_ == ComparisonResult::kConfirmed
                                              ? replica_.node.scrub_period
                                              : std::min(kRetryDelay, replica_.node.scrub_period));
  replica_.hooks.on_comparison(result_);
  return true;
}

ComparisonResult SourceComparison::compare_with_peers(const ReplicaRole& role, LogPosition position) {
  proto::SourceTreeRequest request;
  request.set_shard(to_underlying(replica_.shard));
  request.set_position(to_underlying(position));
  request.set_serving_epoch(to_underlying(role.serving_epoch));
  const Duration timeout = std::exchange(has_timed_out_, false) ? kSlowRequestTimeout : kRequestTimeout;
  size_t equal_count = 1;                                // Includes this replica.
  size_t vote_count = role.is_unconfirmed_copy ? 0 : 1;  // The equal replicas that are no unconfirmed copies.
  size_t timeout_count = 0;
  std::map<std::vector<uint64_t>, size_t> differing_root_counts;
  for (size_t index = 0; index < role.peer_addresses.size() && vote_count < role.majority; ++index) {
    const std::string& address = role.peer_addresses[index];
    bool has_vote = false;
    const auto difference = find_difference(address, request, timeout, has_vote);
    if (!difference) {
      timeout_count += difference.error().code == ErrorCode::kTimeout ? 1 : 0;
    } else if (!*difference) {
      get_counter("source_comparisons_total", "Merkle comparisons that found equal passage records.")
          .Increment();
      differing_peers_.erase(address);
      ++equal_count;
      vote_count += has_vote ? 1 : 0;
    } else {
      spdlog::error(
          "shard {}: the passage records of versions {} to {} differ from those of {} at log position {}",
          to_underlying(replica_.shard), (*difference)->range.begin, (*difference)->range.end - 1, address,
          position);
      differing_peers_.insert(address);
      size_t& differing_vote_count = differing_root_counts[(*difference)->peer_roots];
      differing_vote_count += has_vote ? 1 : 0;
      if (differing_vote_count >= role.majority) {
        return ComparisonResult::kOutvoted;
      }
    }
  }
  if (vote_count >= role.majority || equal_count >= std::max(role.majority, role.peer_addresses.size() + 1)) {
    return ComparisonResult::kConfirmed;
  }
  if (equal_count >= role.majority &&
      std::ranges::find_first_of(role.peer_addresses, differing_peers_) == role.peer_addresses.end()) {
    return ComparisonResult::kUncontested;
  }
  has_timed_out_ = timeout_count > 0;
  if (has_timed_out_) {
    spdlog::warn("shard {}: the comparison of passage records found no majority: {} peers timed out",
                 to_underlying(replica_.shard), timeout_count);
  }
  return differing_root_counts.empty() ? ComparisonResult::kInconclusive : ComparisonResult::kDisputed;
}

Result<proto::SourceTreeResponse> SourceComparison::get_hashes(
    const proto::SourceTreeRequest& request) const {
  if (const Epoch epoch = replica_.get_role().serving_epoch; epoch != Epoch{request.serving_epoch()}) {
    return make_error(ErrorCode::kUnavailable, "serving epoch mismatch: expected={}, actual={}",
                      request.serving_epoch(), to_underlying(epoch));
  }
  if (request.level() < SourceTree::kLevelCount - 1) {
    has_peer_found_difference_ = true;  // A peer descends only below a hash that differs.
  }
  return read_hashes(request);
}

Result<proto::SourceTreeResponse> SourceComparison::read_hashes(
    const proto::SourceTreeRequest& request) const {
  const bool is_unconfirmed_copy = replica_.get_role().is_unconfirmed_copy;
  const MutexLock lock(tree_mutex_);
  const auto hashes =
      tree_.get_hashes(LogPosition{request.position()}, request.level(), request.first_index());
  if (!is_tree_complete_ || !hashes) {
    return make_error(ErrorCode::kUnavailable,
                      "no tree level {} for log position {}; the applied position is {}", request.level(),
                      request.position(), tree_.get_position());
  }
  proto::SourceTreeResponse response;
  response.mutable_hashes()->Add(hashes->begin(), hashes->end());
  response.set_is_unconfirmed_copy(is_unconfirmed_copy);
  return response;
}

void SourceComparison::close() {
  const MutexLock lock(step_mutex_);
  initial_view_.reset();
}

Result<std::optional<SourceComparison::Difference>> SourceComparison::find_difference(
    const std::string& address, proto::SourceTreeRequest request, Duration timeout, bool& has_vote) const {
  Difference difference;
  uint64_t differing_index = 0;
  for (uint32_t level = SourceTree::kLevelCount; level-- > 0;) {
    request.set_level(level);
    request.set_first_index(differing_index << SourceTree::kFanOutBits);
    const auto own = read_hashes(request);
    const auto other =
        own ? replica_.node.rpc.call_blocking<proto::SourceTreeResponse>(address, request, timeout) : own;
    if (!other && !difference.peer_roots.empty()) {
      return difference;
    }
    DRIFTLESS_RETURN_IF_ERROR(other);
    has_vote = !other->is_unconfirmed_copy();
    const auto mismatch = std::ranges::mismatch(own->hashes(), other->hashes()).in1;
    if (mismatch == own->hashes().end()) {
      return std::nullopt;
    }
    if (level == SourceTree::kLevelCount - 1) {
      difference.peer_roots.assign(other->hashes().begin(), other->hashes().end());
    }
    differing_index = request.first_index() + (mismatch - own->hashes().begin());
  }
  difference.range = SourceTree::get_leaf_range(differing_index);
  return difference;
}

}  // namespace driftless
