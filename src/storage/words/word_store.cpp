#include "storage/words/word_store.h"

#include <spdlog/spdlog.h>

#include "common/concurrency/pacer.h"
#include "common/files/disk_reserve.h"
#include "common/files/file.h"
#include "common/metrics.h"
#include "storage/tables/row_batch.h"
#include "storage/tables/row_cursor.h"
#include "storage/texts/text_pack.h"
#include "words/index/segment_builder.h"
#include "words/index/segment_lookup.h"

namespace driftless {
namespace {

// A segment ends at a multiple of the largest of these that the shard has reached, or else after the last
// version.
constexpr std::array<Version, 4> kSegmentVersionCounts{kMaxWordSegmentVersionCount, 8192, 1024, 128};
// A segment below both is in memory, and is built again at each start.
constexpr size_t kMinFilePassageCount = 256;
constexpr size_t kMinFileBytes = size_t{256} << 10;
// A segment is rebuilt when one in this many of its passages is purged.
constexpr size_t kRebuildDivisor = 4;

constexpr Duration kPollInterval = std::chrono::milliseconds(500);
constexpr Duration kIdleBufferLifetime = std::chrono::seconds(2);
constexpr Duration kWriteRetryDelay = std::chrono::seconds(10);
constexpr const char* kExtension = ".words";

prometheus::Gauge& get_backlog_gauge() {
  static prometheus::Gauge& gauge =
      get_gauge("versions_awaiting_word_index", "Written versions that the word index does not cover yet");
  return gauge;
}

// Returns where the segment that starts at begin should end, while the versions before version_limit exist.
Version choose_segment_end(Version begin, Version version_limit) {
  for (const Version version_count : kSegmentVersionCounts) {
    if (const Version end = begin - begin % version_count + version_count; end <= version_limit) {
      return end;
    }
  }
  return version_limit;
}

std::string encode_content_digest(const WordSegment& segment) {
  return std::string(Key().append(segment.get_header().content_digest()).view());
}

// The value of StateRow::kWordDigests.
std::string encode_file_digests(const WordSegmentList& segments) {
  std::string digests;
  for (const WordSegment::Pointer& segment : segments) {
    digests += segment->has_file() ? encode_content_digest(*segment) : "";
  }
  return digests;
}

// Writes stop only at the disk's reserve, and the index follows them, so it may take half of that.
Status check_segment_fits(const Tables& tables, size_t size_bytes) {
  std::error_code ignored;  // An error gives the maximum.
  const std::filesystem::space_info disk = std::filesystem::space(tables.get_database().GetName(), ignored);
  if (disk.available < size_bytes + compute_disk_reserve_bytes(disk.capacity) / 2) {
    return make_error(ErrorCode::kIoError, "the disk has only {} free bytes", disk.available);
  }
  return {};
}

// Stops once builder is full. Omits each damaged text, which requests then try to read.
Status add_texts(const ShardView& view, std::span<const PassageRecord> records, WordSegmentBuilder& builder) {
  const Result<std::vector<std::string>> texts = view.read_texts(records);
  if (!texts && !is_text_damage(texts.error())) {
    return tl::unexpected(texts.error());
  }
  for (size_t index = 0; index < records.size() && !builder.is_full(); ++index) {
    if (texts) {
      builder.add_passage(records[index].version, (*texts)[index], records[index].text_hash);
      pace_thread();
    } else if (records.size() > 1) {
      DRIFTLESS_RETURN_IF_ERROR(add_texts(view, records.subspan(index, 1), builder));
    }
  }
  return {};
}

}  // namespace

std::filesystem::path get_word_root(const Tables& tables) {
  return std::filesystem::path(tables.get_database().GetName()) / "words";
}

std::filesystem::path get_word_directory(const Tables& tables, ShardId shard) {
  return get_word_root(tables) / std::to_string(to_underlying(shard));
}

WordStore::~WordStore() {
  get_backlog_gauge().Decrement(reported_backlog_count_);
  WordSegmentBuilder::free_idle_buffers(Clock::now());
}

Status WordStore::open_segments(const ShardStore& store) {
  const std::filesystem::path directory = get_word_directory(tables_, shard_);
  std::map<Version, SegmentPointer> found_segments;
  std::error_code error;
  for (std::filesystem::directory_iterator file(directory, error); file != end(file); file.increment(error)) {
    if (file->path().extension() != kExtension) {
      continue;
    }
    if (const auto segment = WordSegment::open_file(file->path()); !segment) {
      spdlog::warn("building {} again: {}", file->path().string(), segment.error().message);
    } else if (file->path() == get_path((*segment)->get_begin())) {
      found_segments.emplace((*segment)->get_begin(), *segment);
    }
  }
  rocksdb::PinnableSlice own_digests;
  DRIFTLESS_RETURN_IF_ERROR(
      tables_.read_row(Table::kState, Key(shard_, StateRow::kWordDigests), own_digests));
  auto segments = std::make_shared<WordSegmentList>();
  std::set<std::filesystem::path> paths;
  for (const auto& [begin, segment] : found_segments) {
    // A crash during a merge leaves the smaller segments behind.
    if (own_digests.ToStringView().find(encode_content_digest(*segment)) != std::string_view::npos &&
        (segments->empty() || segments->back()->get_end() <= begin)) {
      segments->push_back(segment);
      paths.insert(get_path(begin));
    }
  }
  const MutexLock lock(mutex_);
  segments_ = std::move(segments);
  small_segment_end_ = store.get_state().last_version() + 1;
  return remove_other_files(tables_, directory, paths);
}

std::shared_ptr<const WordSegmentList> WordStore::acquire_segments() const {
  const MutexLock lock(mutex_);
  has_new_request_ = true;
  return segments_;
}

std::shared_ptr<const WordSegmentList> WordStore::get_segments() const {
  const MutexLock lock(mutex_);
  return segments_;
}

bool WordStore::poll_due_segment(Version last_version, bool is_node_loading) {
  const MutexLock lock(mutex_);
  if (const TimePoint now = Clock::now(); now >= next_poll_time_) {
    next_poll_time_ = now + kPollInterval;
    update_backlog_gauge(last_version);
    WordSegmentBuilder::free_idle_buffers(now - kIdleBufferLifetime);
    // While a load runs and nobody asks, small segments would only be replaced.
    const bool is_idle = std::exchange(polled_version_, last_version) == last_version && !is_node_loading;
    if (std::exchange(has_new_request_, false) || is_idle) {
      small_segment_end_ = last_version + 1;
    }
    return find_due_range(last_version).has_value();
  }
  return false;
}

void WordStore::update_backlog_gauge(Version last_version) {
  uint64_t indexed_count = 0;
  for (const SegmentPointer& segment : *segments_) {
    indexed_count += segment->get_end() - std::max<Version>(segment->get_begin(), 1);
  }
  const auto count = static_cast<double>(last_version - std::min(last_version, indexed_count));
  get_backlog_gauge().Increment(count - std::exchange(reported_backlog_count_, count));
}

std::optional<VersionRange> WordStore::find_due_range(Version last_version) const {
  for (const SegmentPointer& segment : *segments_) {
    if (segment->is_damaged() || segments_to_rebuild_.contains(segment->get_begin())) {
      return VersionRange{segment->get_begin(), segment->get_end()};
    }
  }
  if (last_version == 0 || Clock::now() < next_build_time_) {
    return std::nullopt;
  }
  const Version version_limit =
      std::max(small_segment_end_, last_version + 1 - (last_version + 1) % kMaxWordSegmentVersionCount);
  Version begin = 0;
  for (const SegmentPointer& segment : *segments_) {
    if (segment->get_begin() != begin ||
        (segment->get_end() < choose_segment_end(begin, version_limit) && !segment->get_header().is_full())) {
      break;
    }
    begin = segment->get_end();
  }
  return begin < version_limit ? std::optional(VersionRange{begin, choose_segment_end(begin, version_limit)})
                               : std::nullopt;
}

Result<bool> WordStore::build_due_segment(const ShardStore& store) {
  const MutexLock build_lock(build_mutex_);
  MutexLock lock(mutex_);
  const std::optional<VersionRange> range = find_due_range(store.get_state().last_version());
  lock.unlock();
  if (!range) {
    return false;
  }
  const Result<SegmentPointer> segment = build_segment(*store.create_view(), *range);
  DRIFTLESS_RETURN_IF_ERROR(segment);
  lock.lock();
  if (!*segment) {
    next_build_time_ = Clock::now() + kWriteRetryDelay;
  }
  lock.unlock();
  // After a segment that has ended early, the later ones serve until their own replacement.
  return replace_segments({range->begin, *segment ? (*segment)->get_end() : range->end}, *segment).map([] {
    return true;
  });
}

Result<WordStore::SegmentPointer> WordStore::build_segment(const ShardView& view, VersionRange range) const {
  static prometheus::Counter& passage_counter =
      get_counter("word_index_passages_total", "Passages that were added to a segment of the word index");
  WordSegmentBuilder builder(range.begin);
  size_t passage_count = 0;
  Version end = range.begin;
  while (end < range.end && !builder.is_full()) {
    const Version begin =
        std::exchange(end, std::min(range.end, end - end % kGroupVersionCount + kGroupVersionCount));
    std::vector<PassageRecord> records;
    DRIFTLESS_RETURN_IF_ERROR(view.visit_records({begin, end}, [&](PassageRecord& record) {
      records.push_back(
          {.version = record.version, .text_hash = record.text_hash});  // All that a read needs.
      return true;
    }));
    DRIFTLESS_RETURN_IF_ERROR(add_texts(view, records, builder));
    end = builder.is_full() ? builder.get_indexed_end() : end;
    passage_count += std::ranges::lower_bound(records, end, {}, &PassageRecord::version) - records.begin();
  }
  passage_counter.Increment(static_cast<double>(passage_count));
  const Result<SegmentPointer> segment =
      builder.serialize_segment(end).and_then([&](std::string bytes) -> Result<SegmentPointer> {
        if (passage_count < kMinFilePassageCount && bytes.size() < kMinFileBytes) {
          return WordSegment::open_bytes(std::move(bytes));
        }
        DRIFTLESS_RETURN_IF_ERROR(check_segment_fits(tables_, bytes.size()));
        const std::filesystem::path path = get_path(range.begin);
        std::error_code ignored;  // The write reports a missing directory.
        create_directories(path.parent_path(), ignored);
        return write_file_atomically(path, bytes).and_then([&] { return WordSegment::open_file(path); });
      });
  if (!segment) {
    spdlog::warn("cannot store the word index of shard {}: {}", to_underlying(shard_),
                 segment.error().message);
  }
  return segment.value_or(nullptr);
}

Status WordStore::replace_segments(VersionRange range, const SegmentPointer& segment) {
  const std::shared_ptr<const WordSegmentList> old_segments = get_segments();
  auto segments = std::make_shared<WordSegmentList>(*old_segments);
  std::erase_if(*segments, [&](const SegmentPointer& old_segment) {
    return old_segment->get_begin() < range.end && old_segment->get_end() > range.begin;
  });
  if (segment) {
    segments->insert(std::ranges::upper_bound(*segments, range.begin, {}, &WordSegment::get_begin), segment);
  }
  std::set<std::filesystem::path> paths;
  for (const SegmentPointer& kept_segment : *segments) {
    if (kept_segment->has_file()) {
      paths.insert(get_path(kept_segment->get_begin()));
    }
  }
  if (const std::string digests = encode_file_digests(*segments);
      digests != encode_file_digests(*old_segments)) {
    RowBatch batch(tables_);
    batch.put(Table::kState, Key(shard_, StateRow::kWordDigests), digests);
    DRIFTLESS_RETURN_IF_ERROR(batch.write());
  }
  DRIFTLESS_RETURN_IF_ERROR(remove_other_files(tables_, get_word_directory(tables_, shard_), paths));
  const MutexLock lock(mutex_);
  segments_ = std::move(segments);
  segments_to_rebuild_.erase(segments_to_rebuild_.lower_bound(range.begin),
                             segments_to_rebuild_.lower_bound(range.end));
  purged_counts_.erase(purged_counts_.lower_bound(range.begin), purged_counts_.lower_bound(range.end));
  return {};
}

void WordStore::record_purged_versions(std::span<const Version> versions) {
  const MutexLock lock(mutex_);
  for (const Version version : versions) {
    const auto segment = std::ranges::upper_bound(*segments_, version, {}, &WordSegment::get_end);
    if (segment != segments_->end() && (*segment)->get_begin() <= version &&
        ++purged_counts_[(*segment)->get_begin()] * kRebuildDivisor >=
            (*segment)->get_header().passage_count()) {
      segments_to_rebuild_.insert((*segment)->get_begin());
    }
  }
}

Status WordStore::schedule_erasure() {
  const MutexLock build_lock(build_mutex_);
  for (const std::shared_ptr<const WordSegmentList> segments = get_segments();
       const SegmentPointer& segment : *segments) {
    const Result<bool> is_current = indexes_live_versions(*segment);
    DRIFTLESS_RETURN_IF_ERROR(is_current);
    if (!*is_current || segment->is_damaged()) {
      const MutexLock lock(mutex_);
      segments_to_rebuild_.insert(segment->get_begin());
    }
  }
  return {};
}

Result<bool> WordStore::indexes_live_versions(const WordSegment& segment) const {
  const OffsetSet offsets = SegmentLookup(segment).find_indexed_passages();
  bool is_equal = true;
  for (Version version = segment.get_begin(); version < segment.get_end() && is_equal;) {
    const Version group_begin = version - version % kGroupVersionCount;
    RowCursor records(tables_, Table::kRecords, make_version_group_prefix(shard_, group_begin));
    for (; version < std::min(segment.get_end(), group_begin + kGroupVersionCount); ++version) {
      is_equal &= records.advance_to_version(version) ==
                  (offsets && offsets->contains(version - segment.get_begin()));
    }
    DRIFTLESS_RETURN_IF_ERROR(records.finish());
  }
  return is_equal;
}

bool WordStore::has_segment_to_rebuild() const {
  const MutexLock lock(mutex_);
  return !segments_to_rebuild_.empty();
}

std::filesystem::path WordStore::get_path(Version begin) const {
  return get_word_directory(tables_, shard_) / fmt::format("{:012}{}", begin, kExtension);
}

}  // namespace driftless
