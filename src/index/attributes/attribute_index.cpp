#include "index/attributes/attribute_index.h"

#include <algorithm>
#include <cmath>

namespace driftless {
namespace {

constexpr size_t kMaxBufferedBytes = size_t{256} << 10;
// Each table takes about 64 bytes for each field, so a buffer of rows with many fields may be larger.
constexpr size_t kMaxBufferedBytesPerField = 1024;
// A smaller batch shares the buffer's table. A larger one would often cross the end of its segment.
constexpr size_t kMinBatchRowCount = 256;
constexpr size_t kMaxBatchRowCount = 8192;
// Bounds the time of one merge, and of evaluating one condition on one table.
constexpr size_t kMaxMergeInputBytes = size_t{16} << 20;

// A filter's time for one more table, and the time of a merge per decoded byte of its input.
constexpr WorkCost kTableEvaluationCost{500};
constexpr WorkCost kMergeByteCost{4};
constexpr WorkCost kMergeTableCost{20'000};
constexpr uint64_t kEvaluationsPerFlush = 16;

constexpr WorkCost kRowAccessCost{200};
constexpr WorkCost kAttributeAccessCost{25};

size_t count_attributes(const RowAttributes& fields) {
  size_t attribute_count = 0;
  for (const FieldAttributes& field : fields) {
    attribute_count += field.attributes.size();
  }
  return attribute_count;
}

uint64_t hash_attributes(const RowAttributes& fields) {
  uint64_t hash = 0;
  for (const FieldAttributes& field : fields) {
    hash = hash_bytes(field.field, hash);
    for (const std::string& attribute : field.attributes) {
      hash = hash_bytes(attribute, hash);
    }
  }
  return hash;
}

}  // namespace

size_t estimate_size_bytes(const RowAttributes& attributes) {
  size_t size_bytes = 0;
  for (const FieldAttributes& field : attributes) {
    size_bytes += sizeof(field) + field.field.size();
    for (const std::string& attribute : field.attributes) {
      size_bytes += sizeof(std::string) + attribute.size();
    }
  }
  return size_bytes;
}

const AttributeIndex::Part* AttributeIndex::find_part(uint32_t row) const {
  return row >= first_buffered_row_
             ? nullptr
             : &*std::prev(std::ranges::upper_bound(parts_, row, {}, &Part::first_row));
}

std::vector<AttributeIndex::Part> AttributeIndex::list_parts_with_buffer(uint32_t row_count) const {
  std::vector<Part> parts = parts_;
  if (row_count > first_buffered_row_) {
    parts.push_back({first_buffered_row_, AttributeTable::build_from_rows(
                                              std::span(*buffer_).first(row_count - first_buffered_row_))});
  }
  return parts;
}

bool AttributeIndex::is_row_damaged(uint32_t row) const {
  const Part* part = find_part(row);
  return part != nullptr && part->table->is_damaged();
}

bool AttributeIndex::is_buffered_row_intact(uint32_t row) const {
  const uint32_t index = row - first_buffered_row_;
  return hash_attributes(*(*buffer_)[index]) == buffer_->checksums[index];
}

RowAttributes AttributeIndex::get_attributes(uint32_t row) const {
  if (const Part* part = find_part(row)) {
    return part->table->is_damaged() ? RowAttributes() : part->table->get_attributes(part->find_run(row));
  }
  return *(*buffer_)[row - first_buffered_row_];
}

ValueDigest AttributeIndex::compute_group_key(std::string_view field, uint32_t row, WorkCost& cost) const {
  const Grouping grouping(field);
  if (const Part* part = find_part(row)) {
    return part->table->is_damaged() ? 0
                                     : part->table->compute_group_key(grouping, part->find_run(row), cost);
  }
  const RowAttributes& fields = *(*buffer_)[row - first_buffered_row_];
  cost += kAttributeAccessCost * count_attributes(fields);
  AttributeDigests digests;
  if (const auto entry = std::ranges::find(fields, grouping.get_field(), &FieldAttributes::field);
      entry != fields.end()) {
    for (const std::string& attribute : entry->attributes) {
      digests.push_back(compute_attribute_digest(grouping, attribute));
    }
  }
  return combine_attribute_digests(std::move(digests));
}

std::vector<ValueDigest> AttributeIndex::compute_group_keys(std::string_view field, uint32_t row_count,
                                                            WorkCost& cost) const {
  std::vector<ValueDigest> keys(std::max(row_count, first_buffered_row_));
  for (const Part& part : parts_) {
    if (!part.table->is_damaged()) {
      const std::span table_keys = std::span(keys).subspan(part.first_row, part.table->get_row_count());
      part.table->compute_group_keys(Grouping(field), table_keys, cost);
      part.table->get_group_key_cache().store_keys(field, table_keys);
    }
  }
  for (uint32_t row = first_buffered_row_; row < row_count; ++row) {
    keys[row] = compute_group_key(field, row, cost);
  }
  return keys;
}

bool AttributeIndex::has_only_known_groups(std::string_view field, uint32_t row_count,
                                           absl::FunctionRef<bool(ValueDigest)> is_known,
                                           WorkCost& cost) const {
  for (const Part& part : parts_) {
    cost += kRowAccessCost;
    const GroupKeyCache::KeyList keys = part.table->get_group_key_cache().find_keys(field);
    if (!keys || !std::ranges::all_of(*keys, is_known)) {
      return false;
    }
  }
  for (uint32_t row = first_buffered_row_; row < row_count; row = find_buffered_run_end(row, row_count)) {
    if (!is_known(compute_group_key(field, row, cost))) {
      return false;
    }
  }
  return true;
}

bool AttributeIndex::matches_filter(const Filter& filter, uint32_t row, WorkCost& cost) const {
  const Part* part = find_part(row);
  if (part == nullptr) {
    const RowAttributes& fields = *(*buffer_)[row - first_buffered_row_];
    cost += kRowAccessCost + kAttributeAccessCost * count_attributes(fields) * filter.conditions.size();
    return filter.matches(fields);
  }
  const AttributeTable& table = *part->table;
  cost += kRowAccessCost;
  return !table.is_damaged() && std::ranges::all_of(filter.conditions, [&](const Condition& condition) {
    return table.satisfies_condition(condition, part->find_run(row), cost);
  });
}

uint32_t AttributeIndex::find_buffered_run_end(uint32_t row, uint32_t row_count) const {
  const RowAttributesPointer& attributes = (*buffer_)[row - first_buffered_row_];
  while (row < row_count && (*buffer_)[row - first_buffered_row_] == attributes) {
    ++row;
  }
  return row;
}

std::vector<AttributeTable::Pointer> AttributeIndex::plan_merge(double min_growth) const {
  const uint64_t evaluation_count = get_evaluation_count();
  if (parts_.size() < 2 || (evaluation_count == 0 && std::isinf(min_growth))) {
    return {};
  }
  // The sums cover the parts from first up to end, whose size is within the limit.
  size_t size_bytes = 0;
  uint64_t table_evaluation_count = 0;
  for (auto first = parts_.begin(), end = first; first != parts_.end(); ++first) {
    const auto can_add_part = [&] {
      return end != parts_.end() && !first->table->is_damaged() && !end->table->is_damaged() &&
             size_bytes + end->table->get_decoded_size_bytes() <= kMaxMergeInputBytes;
    };
    for (; end == first || can_add_part(); ++end) {
      size_bytes += end->table->get_decoded_size_bytes();
      table_evaluation_count += evaluation_count - end->creation_evaluation_count;
    }
    table_evaluation_count -= evaluation_count - first->creation_evaluation_count;
    const uint32_t row_count =
        (end == parts_.end() ? first_buffered_row_ : end->first_row) - first->first_row;
    if (end - first > 1 && (row_count >= min_growth * first->table->get_row_count() ||
                            kTableEvaluationCost * table_evaluation_count >=
                                kMergeTableCost * (end - first) + kMergeByteCost * size_bytes)) {
      std::vector<AttributeTable::Pointer> tables(end - first);
      std::ranges::transform(first, end, tables.begin(), &Part::table);
      return tables;
    }
    size_bytes -= first->table->get_decoded_size_bytes();
  }
  return {};
}

std::shared_ptr<AttributeIndex> AttributeIndex::copy_index() const {
  auto copy = std::make_shared<AttributeIndex>();
  copy->parts_.reserve(parts_.size() + 1);
  copy->parts_ = parts_;
  copy->evaluation_count_ = get_evaluation_count();
  copy->first_buffered_row_ = first_buffered_row_;
  copy->type_summary_ = type_summary_;
  return copy;
}

AttributeBatch AttributeBatch::build_from_rows(std::span<const RowAttributesPointer> rows) {
  AttributeBatch batch{AttributeTable::build_from_rows(rows)};
  for (const RowAttributes* previous = nullptr; const RowAttributesPointer& row : rows) {
    if (std::exchange(previous, row.get()) == row.get()) {
      continue;
    }
    for (const auto& [field, attributes] : *row) {
      AttributeTypeSummary::TypeMask types = 0;
      for (const std::string& attribute : attributes) {
        types |= AttributeTypeSummary::get_type_bit(attribute.front());
      }
      batch.type_summary.add_types(hash_bytes(field), types);
    }
  }
  return batch;
}

std::optional<AttributeBatch> AttributeBatch::build_if_suitable(std::span<const RowAttributesPointer> rows) {
  if (rows.size() < kMinBatchRowCount || rows.size() > kMaxBatchRowCount) {
    return std::nullopt;
  }
  size_t size_bytes = 0;
  for (const RowAttributes* previous = nullptr; const RowAttributesPointer& row : rows) {
    size_bytes += std::exchange(previous, row.get()) == row.get() ? 0 : estimate_size_bytes(*row);
  }
  return size_bytes <= kMaxMergeInputBytes ? std::optional(build_from_rows(rows)) : std::nullopt;
}

void AttributeIndexWriter::append_row(RowAttributesPointer attributes) {
  if (buffered_row_count_ == 0) {
    flush_evaluation_count_ = index_->get_evaluation_count() + kEvaluationsPerFlush;
  }
  AttributeIndex::Buffer& buffer = *index_->buffer_;
  const size_t index = buffered_row_count_++;
  const bool is_shared = index > 0 && attributes == buffer[index - 1];
  buffer.checksums[index] = is_shared ? buffer.checksums[index - 1] : hash_attributes(*attributes);
  // A compaction and successive entries pass equal attributes as separate objects.
  if (is_shared || (index > 0 && buffer.checksums[index] == buffer.checksums[index - 1] &&
                    *attributes == *buffer[index - 1])) {
    buffer[index] = buffer[index - 1];
  } else {
    buffered_bytes_ += estimate_size_bytes(*attributes);
    buffer[index] = std::move(attributes);
  }
  if (buffered_row_count_ == buffer.size() ||
      buffered_bytes_ >= std::max(kMaxBufferedBytes, kMaxBufferedBytesPerField * buffer[index]->size())) {
    flush_buffer();
  }
}

void AttributeIndexWriter::append_batch(const AttributeBatch& batch) {
  flush_buffer();
  add_part(batch);
}

void AttributeIndexWriter::flush_buffer() {
  if (buffered_row_count_ == 0) {
    return;
  }
  const auto batch = AttributeBatch::build_from_rows(std::span(*index_->buffer_).first(buffered_row_count_));
  const uint32_t row_count = index_->first_buffered_row_ + buffered_row_count_;
  for (uint32_t row = index_->first_buffered_row_; row < row_count;
       row = index_->find_buffered_run_end(row, row_count)) {
    if (!index_->is_buffered_row_intact(row)) {
      batch.table->mark_damaged();  // Its own checksum would confirm the changed value.
    }
  }
  add_part(batch);
}

void AttributeIndexWriter::add_part(const AttributeBatch& batch) {
  std::shared_ptr<AttributeIndex> replacement = index_->copy_index();
  replacement->parts_.push_back(
      {index_->first_buffered_row_, batch.table, replacement->get_evaluation_count()});
  replacement->type_summary_.add_summary(batch.type_summary);
  replacement->first_buffered_row_ += batch.table->get_row_count();
  index_ = std::move(replacement);
  buffered_row_count_ = 0;
  buffered_bytes_ = 0;
}

bool AttributeIndexWriter::is_flush_due() const {
  return buffered_row_count_ > 0 && index_->get_evaluation_count() >= flush_evaluation_count_;
}

void AttributeIndexWriter::replace_tables(std::span<const AttributeTable::Pointer> sources,
                                          AttributeTable::Pointer merged) {
  std::shared_ptr<AttributeIndex> replacement = index_->copy_index();
  replacement->buffer_ = index_->buffer_;
  std::vector<AttributeIndex::Part>& parts = replacement->parts_;
  const auto first = std::ranges::find(parts, sources.front(), &AttributeIndex::Part::table);
  DRIFTLESS_CHECK(parts.end() - first >= std::ssize(sources));
  first->table = std::move(merged);
  parts.erase(first + 1, first + std::ssize(sources));
  parts.shrink_to_fit();
  index_ = std::move(replacement);
}

}  // namespace driftless
