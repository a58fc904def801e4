// The word index of one shard. Private to this module.
//
// Its segments are derived from the texts, in the background, and never replicated. A request reads the texts
// that no intact segment covers, so a segment may be dropped at any time.
#pragma once

#include <map>
#include <set>
#include <span>

#include "common/concurrency/mutex.h"
#include "storage/shard_store.h"
#include "storage/tables/tables.h"
#include "words/index/word_segment.h"

namespace driftless {

std::filesystem::path get_word_root(const Tables& tables);
std::filesystem::path get_word_directory(const Tables& tables, ShardId shard);

// Thread-safe. The methods that take a store need the one that owns this object.
class WordStore {
 public:
  WordStore(const Tables& tables, ShardId shard) : tables_(tables), shard_(shard) {}
  ~WordStore();

  // Call it first. Deletes each file that is damaged, has another tokenizer, or is not in
  // StateRow::kWordDigests.
  [[nodiscard]] Status open_segments(const ShardStore& store);

  // See the word index in ShardStore for these three.
  std::shared_ptr<const WordSegmentList> acquire_segments() const;
  bool poll_due_segment(Version last_version, bool is_node_loading);
  [[nodiscard]] Result<bool> build_due_segment(const ShardStore& store);

  // Selects a segment for a rebuild once many of its passages are purged.
  void record_purged_versions(std::span<const Version> versions);
  // Selects each segment for a rebuild that indexes other passages than the live ones.
  [[nodiscard]] Status schedule_erasure();
  bool has_segment_to_rebuild() const;

 private:
  using SegmentPointer = std::shared_ptr<const WordSegment>;

  void update_backlog_gauge(Version last_version) EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::optional<VersionRange> find_due_range(Version last_version) const EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns null if the segment cannot be stored now.
  [[nodiscard]] Result<SegmentPointer> build_segment(const ShardView& view, VersionRange range) const;
  // Replaces the segments that overlap range by segment, which may be null, and deletes their files.
  [[nodiscard]] Status replace_segments(VersionRange range, const SegmentPointer& segment);
  [[nodiscard]] Result<bool> indexes_live_versions(const WordSegment& segment) const;
  std::shared_ptr<const WordSegmentList> get_segments() const;
  std::filesystem::path get_path(Version begin) const;

  const Tables& tables_;
  const ShardId shard_;
  // Held from a build's view to its publication, so that no erasure overlooks its segment.
  Mutex build_mutex_;
  mutable Mutex mutex_;
  std::shared_ptr<const WordSegmentList> segments_ GUARDED_BY(mutex_);
  // These two have the first versions of segments as keys.
  std::set<Version> segments_to_rebuild_ GUARDED_BY(mutex_);
  std::map<Version, size_t> purged_counts_ GUARDED_BY(mutex_);
  // Small segments are built for the versions before this one.
  Version small_segment_end_ GUARDED_BY(mutex_) = 0;
  Version polled_version_ GUARDED_BY(mutex_) = 0;
  double reported_backlog_count_ GUARDED_BY(mutex_) = 0;  // This shard's part of the gauge.
  TimePoint next_poll_time_ GUARDED_BY(mutex_);
  TimePoint next_build_time_ GUARDED_BY(mutex_);  // Later than now after a failed write.
  mutable bool has_new_request_ GUARDED_BY(mutex_) = false;
};

}  // namespace driftless
