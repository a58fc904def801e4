#include "index/attributes/run_ordinals.h"

namespace driftless {
namespace {

// A field gets a column if it has an attribute for at least one run in this many.
constexpr size_t kMaxRunsPerColumnAttribute = 3;
constexpr uint32_t kNoColumn = UINT32_MAX;

}  // namespace

RunOrdinals::RunOrdinals(std::span<const AttributeDictionary::FieldInput> fields,
                         std::span<const uint32_t> offsets, std::span<const uint32_t> ordinals) {
  const size_t run_count = offsets.size() - 1;
  std::vector<uint32_t> attribute_fields;
  for (uint32_t field = 0; field < fields.size(); ++field) {
    attribute_fields.resize(fields[field].attributes.end, field);
  }
  std::vector<uint32_t> occurrence_counts(fields.size());
  for (const uint32_t ordinal : ordinals) {
    ++occurrence_counts[attribute_fields[ordinal]];
  }
  std::vector<uint32_t> field_columns(fields.size(), kNoColumn);
  for (uint32_t field = 0; field < fields.size(); ++field) {
    if (occurrence_counts[field] * kMaxRunsPerColumnAttribute >= run_count) {
      field_columns[field] = columns_.size();
      columns_.push_back({fields[field].attributes});
    }
  }
  columns_.shrink_to_fit();

  std::vector<uint32_t> column_values(columns_.size() * run_count);
  std::vector<uint32_t> list_offsets(run_count + 1);
  std::vector<uint32_t> list_ordinals;
  for (size_t run = 0; run < run_count; ++run) {
    for (const uint32_t ordinal : ordinals.subspan(offsets[run], offsets[run + 1] - offsets[run])) {
      if (const uint32_t column = field_columns[attribute_fields[ordinal]]; column != kNoColumn) {
        if (uint32_t& value = column_values[column * run_count + run]; value == 0) {
          value = ordinal - columns_[column].ordinals.begin + 1;
          continue;
        }
        columns_[column].is_complete = false;
      }
      list_ordinals.push_back(ordinal);
    }
    list_offsets[run + 1] = list_ordinals.size();
  }
  for (size_t column = 0; column < columns_.size(); ++column) {
    columns_[column].values = PackedArray(std::span(column_values).subspan(column * run_count, run_count));
  }
  list_offsets_ = PackedArray(list_offsets);
  list_ordinals_ = PackedArray(list_ordinals);
  mean_list_length_ = list_ordinals.size() / run_count + 1;
}

size_t RunOrdinals::get_size_bytes() const {
  size_t size_bytes = list_offsets_.get_size_bytes() + list_ordinals_.get_size_bytes();
  for (const Column& column : columns_) {
    size_bytes += sizeof(column) + column.values.get_size_bytes();
  }
  return size_bytes;
}

uint64_t RunOrdinals::compute_checksum(uint64_t seed) const {
  for (const auto& [ordinals, is_complete, values] : columns_) {
    seed = values.compute_checksum(
        hash_elements(std::array{ordinals.begin, ordinals.end, is_complete ? 1U : 0U}, seed));
  }
  return list_offsets_.compute_checksum(list_ordinals_.compute_checksum(seed));
}

RunOrdinals::Reader::Reader(const RunOrdinals& source, OrdinalRange ordinals)
    : source_(source), ordinals_(ordinals) {
  const auto begin = std::ranges::partition_point(
      source.columns_, [&](const Column& column) { return column.ordinals.begin < ordinals.begin; });
  auto end = begin;
  uint32_t complete_attribute_count = 0;
  for (; end != source.columns_.end() && end->ordinals.begin < ordinals.end; ++end) {
    complete_attribute_count += end->is_complete ? end->ordinals.get_size() : 0;
  }
  columns_ = {begin, end};
  reads_lists_ = complete_attribute_count < ordinals.get_size();
}

}  // namespace driftless
