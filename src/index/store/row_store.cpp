#include "index/store/row_store.h"

#include <algorithm>
#include <limits>
#include <ranges>

namespace driftless {
namespace {

// The ID table is sized for the expected rows once one in this many has shown how many entries they need.
constexpr size_t kExpectedRowsPerSample = 16;
constexpr size_t kCompactionStepBytes = size_t{128} << 10;
constexpr size_t kMaxUnmergedTableCount = 256;
// For AttributeIndex::plan_merge() in a segment that is not full.
constexpr double kMinMergeGrowth = 1.5;
// A segment is compacted when one row in this many is deleted, and one in kCapacityPerDeletion of its
// capacity. The second condition keeps a small index from being rewritten after every few edits.
constexpr size_t kRowsPerDeletion = 5;
constexpr size_t kCapacityPerDeletion = 64;

bool has_many_deletions(size_t row_count, size_t deletion_count, size_t segment_capacity) {
  return deletion_count > segment_capacity / kCapacityPerDeletion &&
         deletion_count * kRowsPerDeletion >= row_count;
}

SegmentView create_view(const std::shared_ptr<Segment>& segment) {
  return {segment,
          segment->get_number(),
          segment->get_row_count(),
          segment->get_deletion_count(),
          segment->get_attribute_index(),
          segment->get_vectors()};
}

}  // namespace

bool has_rows_to_compact(const SegmentView& view, size_t segment_capacity) {
  return view.deletion_count < view.row_count &&
         has_many_deletions(view.row_count, view.deletion_count, segment_capacity);
}

RowStore::RowStore(size_t segment_capacity, ColumnFactory create_column)
    : segment_capacity_(segment_capacity), create_column_(std::move(create_column)) {}

Segment& RowStore::open_segment() {
  if (!append_slot_) {
    const size_t slot = std::ranges::find(slots_, nullptr) - slots_.begin();
    DRIFTLESS_CHECK(slot <= std::numeric_limits<uint16_t>::max());
    slots_.resize(std::max(slots_.size(), slot + 1));
    // A huge page would be mostly empty in a small index, and a node may hold hundreds of those.
    const PageSize page_size = row_count_ + 1 >= segment_capacity_ ? PageSize::kHuge : PageSize::kSmall;
    slots_[slot] = std::make_shared<Segment>(segment_capacity_, create_column_(page_size));
    slots_by_age_.push_back(slot);
    append_slot_ = slot;
  }
  return *slots_[*append_slot_];
}

bool RowStore::try_append_attributes(const AttributeBatch& batch) {
  Segment& segment = open_segment();
  if (segment.get_row_count() + batch.table->get_row_count() > segment_capacity_) {
    return false;
  }
  segment.get_attribute_writer().append_batch(batch);
  return true;
}

void RowStore::put_row(RowId id, const RowValues& values, std::string_view vector,
                       RowAttributesPointer attributes) {
  row_count_ -= id_table_.delete_row(id) ? 1 : 0;
  insert_row(id, values, vector, std::move(attributes));
}

void RowStore::insert_row(RowId id, const RowValues& values, std::string_view vector,
                          RowAttributesPointer attributes) {
  const uint32_t row = open_segment().append_row(id, values, vector, std::move(attributes));
  end_position_ = slots_[*append_slot_]->get_position(row + 1);
  id_table_.insert_row({*append_slot_, static_cast<uint16_t>(row)}, id);
  if (row == segment_capacity_ - 1) {
    append_slot_.reset();
  }
  if (++row_count_ == expected_row_count_ / kExpectedRowsPerSample) {
    id_table_.reserve(id_table_.get_entry_count() * kExpectedRowsPerSample);
  }
}

bool RowStore::erase(std::string_view id) {
  const bool was_live = id_table_.delete_row(RowId::parse(id));
  row_count_ -= was_live ? 1 : 0;
  return was_live;
}

std::optional<RowAddress> RowStore::find_address(RowId id) const {
  const Segment* segment = slots_.empty() ? nullptr : slots_[last_found_.slot].get();
  if (const uint32_t row = last_found_.row + 1; segment != nullptr && row < segment->get_row_count() &&
                                                segment->get_id(row) == id && segment->is_live(row)) {
    last_found_.row = row;
    return last_found_;
  }
  const std::optional<RowAddress> address = id_table_.find_row(id);
  last_found_ = address.value_or(last_found_);
  return address;
}

std::optional<RowStore::StoredRow> RowStore::find_intact_row(std::string_view id, const RowValues& values,
                                                             const RowAttributes& attributes) const {
  const std::optional<RowAddress> entry = id_table_.find_row(RowId::parse(id));
  if (!entry) {
    return std::nullopt;
  }
  Segment& segment = *slots_[entry->slot];
  const uint32_t row = entry->row;
  const bool is_intact =
      segment.get_values(row) == values && segment.get_attribute_index()->get_attributes(row) == attributes;
  return is_intact ? std::optional(StoredRow{&segment, row}) : std::nullopt;
}

std::optional<RowStore::StoredRow> RowStore::find_row(std::string_view id) const {
  const std::optional<RowAddress> entry = find_address(RowId::parse(id));
  return entry ? std::optional(StoredRow{slots_[entry->slot].get(), entry->row}) : std::nullopt;
}

std::vector<SegmentView> RowStore::get_views() const {
  std::vector<SegmentView> views;
  views.reserve(slots_by_age_.size());
  for (const uint16_t slot : slots_by_age_) {
    views.push_back(create_view(slots_[slot]));
  }
  return views;
}

std::vector<std::shared_ptr<Segment>> RowStore::list_segments() const {
  std::vector<std::shared_ptr<Segment>> segments(slots_by_age_.size());
  std::ranges::transform(slots_by_age_, segments.begin(), [&](uint16_t slot) { return slots_[slot]; });
  return segments;
}

bool RowStore::flush_attribute_buffer_if_due() {
  if (!append_slot_ || !slots_[*append_slot_]->get_attribute_writer().is_flush_due()) {
    return false;
  }
  slots_[*append_slot_]->get_attribute_writer().flush_buffer();
  return true;
}

std::optional<AttributeMerge> RowStore::plan_attribute_merge(bool expects_many_rows) {
  const double min_open_growth =
      expects_many_rows ? std::numeric_limits<double>::infinity() : kMinMergeGrowth;
  for (const uint16_t slot : std::views::reverse(slots_by_age_)) {
    const std::shared_ptr<Segment>& segment = slots_[slot];
    const double min_growth = segment->is_full() ? 1 : min_open_growth;
    if (!segment->get_attribute_index()->plan_merge(min_growth).empty()) {
      segment->get_attribute_writer().flush_buffer();
      if (auto tables = segment->get_attribute_index()->plan_merge(min_growth); !tables.empty()) {
        return AttributeMerge{segment, std::move(tables)};
      }
    }
  }
  return std::nullopt;
}

bool RowStore::has_attribute_merge_backlog() const {
  return !append_slot_ && !slots_by_age_.empty() &&
         slots_[slots_by_age_.back()]->get_attribute_index()->get_parts().size() > kMaxUnmergedTableCount;
}

void RowStore::close_segment_if_mostly_deleted() {
  if (append_slot_ &&
      2 * slots_[*append_slot_]->get_deletion_count() > slots_[*append_slot_]->get_row_count()) {
    append_slot_.reset();
  }
}

bool RowStore::is_compaction_due(const Segment& segment) const {
  const bool is_closed = !segment.is_full() && (!append_slot_ || slots_[*append_slot_].get() != &segment);
  return is_closed ||
         has_many_deletions(segment.get_row_count(), segment.get_deletion_count(), segment_capacity_);
}

std::vector<SegmentView> RowStore::list_views_without_vectors(size_t max_count) const {
  std::vector<SegmentView> views;
  for (const uint16_t slot : slots_by_age_) {
    if (const Segment& segment = *slots_[slot];
        views.size() < max_count && is_compaction_due(segment) && !segment.get_vectors()) {
      views.push_back(create_view(slots_[slot]));
    }
  }
  return views;
}

std::optional<uint16_t> RowStore::choose_slot_to_compact() const {
  std::optional<uint16_t> chosen_slot;
  size_t most_deletions = 0;
  for (const uint16_t slot : slots_by_age_) {
    const Segment& segment = *slots_[slot];
    const size_t deletion_count = segment.get_deletion_count();
    if (deletion_count > most_deletions && is_compaction_due(segment) &&
        (segment.get_vectors() || deletion_count == segment.get_row_count())) {
      chosen_slot = slot;
      most_deletions = deletion_count;
    }
  }
  return chosen_slot;
}

bool RowStore::run_compaction_step() {
  if (!compaction_slot_) {
    compaction_slot_ = choose_slot_to_compact();
    compaction_row_ = 0;
    if (!compaction_slot_) {
      return false;
    }
    if (append_slot_ == compaction_slot_) {
      append_slot_.reset();
    }
  }
  const Segment& segment = *slots_[*compaction_slot_];
  if (!segment.verify_deletions(segment.get_deletion_count())) {
    return false;  // A live row would be dropped, or a deleted one would return.
  }
  for (size_t moved_bytes = 0; moved_bytes < kCompactionStepBytes; ++compaction_row_) {
    if (compaction_row_ == segment.get_row_count()) {
      std::erase(slots_by_age_, *compaction_slot_);
      slots_[*compaction_slot_].reset();
      compaction_slot_.reset();
      break;
    }
    if (segment.is_live(compaction_row_)) {
      const std::string_view vector = segment.get_vectors()->read_vector(compaction_row_);
      if (segment.get_attribute_index()->is_row_damaged(compaction_row_) ||
          !segment.verify_row(compaction_row_)) {
        return false;  // The row is about to be repaired.
      }
      const RowId id = segment.get_id(compaction_row_);
      RowAttributes attributes = segment.get_attribute_index()->get_attributes(compaction_row_);
      moved_bytes += sizeof(RowValues) + vector.size() + estimate_size_bytes(attributes);
      put_row(id, segment.get_values(compaction_row_), vector,
              std::make_shared<const RowAttributes>(std::move(attributes)));
    }
  }
  return true;
}

}  // namespace driftless
