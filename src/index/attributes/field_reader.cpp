#include "index/attributes/field_reader.h"

#include <algorithm>

namespace driftless {

Result<bool> FieldReader::read_row(const AttributeIndex& index, uint32_t row) {
  if (grouping_.get_field().empty()) {
    return false;
  }
  if (const AttributeIndex::Part* part = index.find_part(row); part == nullptr) {
    run_.reset();
    values_.clear();
    const RowAttributes& fields = *(*index.buffer_)[row - index.first_buffered_row_];
    if (const auto field = std::ranges::find(fields, grouping_.get_field(), &FieldAttributes::field);
        field != fields.end()) {
      for (const std::string& attribute : field->attributes) {
        values_.push_back(number_attribute(attribute));
      }
    }
  } else if (part->table->is_damaged()) {
    return make_error(ErrorCode::kUnavailable, "the metadata index of a replica is damaged");
  } else {
    if (part->table.get() != table_) {
      open_table(*part->table);
    }
    const uint32_t run = part->find_run(row);
    if (std::exchange(run_, run) == run) {
      return false;
    }
    read_run(run);
  }
  std::erase(values_, kNoValue);
  std::ranges::sort(values_);
  values_.erase(std::unique(values_.begin(), values_.end()), values_.end());
  return status_.map([] { return true; });
}

void FieldReader::open_table(const AttributeTable& table) {
  const OrdinalRange fields = table.dictionary_.find_field(grouping_.get_field());
  const OrdinalRange ordinals = table.dictionary_.get_ordinals(fields);
  table_ = &table;
  reader_.emplace(table.create_reader(fields));
  first_ordinal_ = ordinals.begin;
  values_by_ordinal_.assign(ordinals.get_size(), kNotDecoded);
  run_.reset();
}

void FieldReader::read_run(uint32_t run) {
  values_.clear();
  reader_->visit_ordinals(run, [&](uint32_t ordinal) {
    uint32_t& value = values_by_ordinal_[ordinal - first_ordinal_];
    if (value == kNotDecoded) {
      table_->visit_attribute(ordinal, [&](uint32_t /*field*/, std::string_view attribute) {
        value = number_attribute(attribute);
      });
    }
    values_.push_back(value);
  });
}

uint32_t FieldReader::number_attribute(std::string_view attribute) {
  const std::optional<std::string> key = grouping_.make_value_key(attribute);
  const Result<uint32_t> value = key ? number_key_(*key) : kNoValue;
  if (!value) {
    status_ = tl::unexpected(value.error());
  }
  return value.value_or(kNoValue);
}

}  // namespace driftless
