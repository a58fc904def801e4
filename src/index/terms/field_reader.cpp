#include "index/terms/field_reader.h"

#include <algorithm>

namespace driftless {

Result<bool> FieldReader::read_row(const TermIndex& index, uint32_t row) {
  if (field_.empty()) {
    return false;
  }
  if (const TermIndex::Part* part = index.find_part(row); part == nullptr) {
    run_.reset();
    values_.clear();
    const RowTerms& fields = *(*index.buffer_)[row - index.first_buffered_row_];
    if (const auto field = std::ranges::find(fields, field_, &FieldTerms::field); field != fields.end()) {
      for (const std::string& term : field->terms) {
        values_.push_back(number_term(term));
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

void FieldReader::open_table(const TermTable& table) {
  const OrdinalRange fields = table.dictionary_.find_field(field_);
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
      table_->visit_term(ordinal,
                         [&](uint32_t /*field*/, std::string_view term) { value = number_term(term); });
    }
    values_.push_back(value);
  });
}

uint32_t FieldReader::number_term(std::string_view term) {
  const std::optional<std::string> key = make_value_key(term);
  const Result<uint32_t> value = key ? number_key_(*key) : kNoValue;
  if (!value) {
    status_ = tl::unexpected(value.error());
  }
  return value.value_or(kNoValue);
}

}  // namespace driftless
