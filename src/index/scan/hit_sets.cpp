#include "index/scan/hit_sets.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <set>

#include "common/passages/document_id.h"

namespace driftless {
namespace {

class NearestRows : public HitSet {
 public:
  explicit NearestRows(size_t hit_count) : hit_count_(hit_count) {}

  bool add_entry(const HitEntry& entry) override {
    if (heap_.size() == hit_count_) {
      if (!(entry < heap_.front())) {
        return false;
      }
      std::pop_heap(heap_.begin(), heap_.end());
      heap_.pop_back();
    }
    heap_.push_back(entry);
    std::push_heap(heap_.begin(), heap_.end());
    return true;
  }

  std::optional<int32_t> get_max_distance() const override {
    return heap_.size() == hit_count_ ? std::optional(heap_.front().distance) : std::nullopt;
  }

  Result<std::vector<HitEntry>> list_entries() const override { return heap_; }

 private:
  const size_t hit_count_;
  std::vector<HitEntry> heap_;  // The worst entry is first.
};

// The nearest rows, up to the first row of the last document. A further row only moves that end forward.
class NearestDocuments : public HitSet {
 public:
  explicit NearestDocuments(const IndexQuery& query)
      : hit_count_(query.k), document_count_(query.max_document_count) {}

  bool add_entry(const HitEntry& entry) override {
    if (is_full() && !(entry < rows_.back().entry)) {
      return false;
    }
    const std::optional<PassageLocation> location = entry.get_id().find_location();
    Row row{entry, location ? location->document_id : std::string_view()};
    const auto first_row = std::ranges::find_if(rows_, [&](const Row& other) {
      return location && other.is_first && other.document_id == row.document_id;
    });
    if (first_row == rows_.end()) {
      ++first_row_count_;
    } else {
      (entry < first_row->entry ? first_row->is_first : row.is_first) = false;
    }
    rows_.insert(std::ranges::upper_bound(rows_, entry, std::less(), &Row::entry), row);
    while (rows_.size() > hit_count_ || first_row_count_ > document_count_ ||
           (first_row_count_ == document_count_ && !rows_.back().is_first)) {
      first_row_count_ -= rows_.back().is_first ? 1 : 0;
      rows_.pop_back();
    }
    return true;
  }

  std::optional<int32_t> get_max_distance() const override {
    return is_full() ? std::optional(rows_.back().entry.distance) : std::nullopt;
  }

  Result<std::vector<HitEntry>> list_entries() const override {
    std::vector<HitEntry> entries(rows_.size());
    std::ranges::transform(rows_, entries.begin(), &Row::entry);
    return entries;
  }

 private:
  struct Row {
    HitEntry entry;
    std::string_view document_id;  // Empty for a plain passage.
    bool is_first = true;          // Of its document.
  };

  bool is_full() const { return rows_.size() == hit_count_ || first_row_count_ == document_count_; }

  const size_t hit_count_;
  const size_t document_count_;
  std::vector<Row> rows_;  // In the order of results.
  size_t first_row_count_ = 0;
};

// A text is dropped only when its distance exceeds the maximum for good, so the others miss no copy.
class NearestTexts : public HitSet {
 public:
  explicit NearestTexts(const IndexQuery& query)
      : hit_count_(query.k), cursor_distance_(query.after ? int64_t{query.after->distance} : -1) {}

  bool add_entry(const HitEntry& entry) override {
    TiedTexts& texts = texts_[entry.distance];
    if (texts.size() > kMaxTiedTextCount) {
      return false;
    }
    const auto [position, is_new] = texts.try_emplace(entry.segment->get_text_digest(entry.row), entry);
    if (!is_new) {
      const uint32_t copy_count = position->second.copy_count + 1;
      position->second = std::min(position->second, entry);
      position->second.copy_count = copy_count;
    } else if (entry.distance != cursor_distance_) {
      ++counted_text_count_;
      if (const size_t last_count = texts_.rbegin()->second.size();
          counted_text_count_ - last_count >= hit_count_) {
        counted_text_count_ -= last_count;
        texts_.erase(std::prev(texts_.end()));
      }
    }
    return true;
  }

  std::optional<int32_t> get_max_distance() const override {
    return counted_text_count_ >= hit_count_ ? std::optional(texts_.rbegin()->first) : std::nullopt;
  }

  Result<std::vector<HitEntry>> list_entries() const override {
    std::vector<HitEntry> entries;
    for (const auto& [distance, texts] : texts_) {
      if (texts.size() > kMaxTiedTextCount) {
        return make_error(ErrorCode::kTooLarge, "more than {} distinct texts have the distance {}",
                          kMaxTiedTextCount, distance);
      }
      for (const auto& [text_digest, entry] : texts) {
        entries.push_back(entry);
      }
    }
    return entries;
  }

 private:
  using TiedTexts =
      absl::flat_hash_map<ValueDigest, HitEntry>;  // By text digest, the entry with the smallest ID.

  const size_t hit_count_;
  const int64_t cursor_distance_;
  std::map<int32_t, TiedTexts> texts_;  // By distance.
  size_t counted_text_count_ = 0;       // The texts beyond cursor_distance_.
};

// A group that was dropped returns only with a row that is nearer than all its earlier ones.
class NearestGroups : public HitSet {
 public:
  explicit NearestGroups(size_t hit_count) : hit_count_(hit_count) {}

  bool add_entry(const HitEntry& entry) override {
    if (entries_.size() == hit_count_ && !(entry < *entries_.rbegin())) {
      return false;
    }
    if (const auto group = groups_.find(entry.group_key); group != groups_.end()) {
      if (!(entry < *group->second)) {
        return true;
      }
      entries_.erase(group->second);
    } else if (entries_.contains(entry)) {
      return true;
    } else if (entries_.size() == hit_count_) {
      groups_.erase(entries_.rbegin()->group_key);
      entries_.erase(std::prev(entries_.end()));
    }
    const auto position = entries_.insert(entry).first;
    if (entry.group_key != 0) {
      groups_[entry.group_key] = position;
    }
    return true;
  }

  std::optional<int32_t> get_max_distance() const override {
    return entries_.size() == hit_count_ ? std::optional(entries_.rbegin()->distance) : std::nullopt;
  }

  Result<std::vector<HitEntry>> list_entries() const override {
    return std::vector(entries_.begin(), entries_.end());
  }

 private:
  const size_t hit_count_;
  std::set<HitEntry> entries_;
  absl::flat_hash_map<ValueDigest, std::set<HitEntry>::iterator> groups_;  // By group key, except 0.
};

// The nearest rows of each of some groups.
class GroupMembers : public HitSet {
 public:
  explicit GroupMembers(const IndexQuery& query) {
    for (const ValueDigest key : query.group_keys) {
      groups_.try_emplace(key, query.k / query.group_keys.size());
    }
  }

  bool add_entry(const HitEntry& entry) override {
    const auto group = groups_.find(entry.group_key);
    if (group == groups_.end()) {
      return true;
    }
    const std::optional<int32_t> previous_distance = group->second.get_max_distance();
    group->second.add_entry(entry);
    if (const std::optional<int32_t> distance = group->second.get_max_distance();
        distance != previous_distance) {
      if (previous_distance) {
        max_distances_.erase(max_distances_.find(*previous_distance));
      }
      max_distances_.insert(*distance);
    }
    return true;
  }

  std::optional<int32_t> get_max_distance() const override {
    return max_distances_.size() == groups_.size() ? std::optional(*max_distances_.rbegin()) : std::nullopt;
  }

  Result<std::vector<HitEntry>> list_entries() const override {
    std::vector<HitEntry> entries;
    for (const auto& [key, rows] : groups_) {
      std::ranges::copy(rows.list_entries().value(), std::back_inserter(entries));
    }
    return entries;
  }

 private:
  absl::flat_hash_map<ValueDigest, NearestRows> groups_;
  std::multiset<int32_t> max_distances_;  // Of the full groups.
};

}  // namespace

std::unique_ptr<HitSet> make_hit_set(const IndexQuery& query) {
  if (!query.group_field.empty() && !query.group_keys.empty()) {
    return std::make_unique<GroupMembers>(query);
  }
  if (!query.group_field.empty()) {
    return std::make_unique<NearestGroups>(query.k);
  }
  if (query.collapse) {
    return std::make_unique<NearestTexts>(query);
  }
  if (query.max_document_count != 0) {
    return std::make_unique<NearestDocuments>(query);
  }
  return std::make_unique<NearestRows>(query.k);
}

}  // namespace driftless
