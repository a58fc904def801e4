// Reads the values of one metadata field, row by row, as small numbers that the caller assigns.
#pragma once

#include <functional>

#include "index/attributes/attribute_index.h"

namespace driftless {

// Not thread-safe. It is fastest for ascending rows, where it decodes each attribute once per table.
class FieldReader {
 public:
  static constexpr uint32_t kNoValue = UINT32_MAX - 1;
  // Takes a result of make_value_key(), and returns the same number for equal keys, or kNoValue to skip it.
  using KeyNumbering = std::function<Result<uint32_t>(std::string_view value_key)>;

  // field is from encode_grouping(), and must outlive the reader. A row has no values in the empty field.
  FieldReader(std::string_view field, KeyNumbering number_key)
      : grouping_(field), number_key_(std::move(number_key)) {}

  // Makes get_values() those of the row. Returns false if they are certainly those of the previous row. Fails
  // with kUnavailable for a damaged row. index must outlive the reader.
  [[nodiscard]] Result<bool> read_row(const AttributeIndex& index, uint32_t row);
  // Distinct and ascending.
  const std::vector<uint32_t>& get_values() const { return values_; }

 private:
  static constexpr uint32_t kNotDecoded = UINT32_MAX;

  void open_table(const AttributeTable& table);
  void read_run(uint32_t run);
  uint32_t number_attribute(std::string_view attribute);

  Grouping grouping_;
  KeyNumbering number_key_;
  std::vector<uint32_t> values_;
  Status status_;

  // The state of the current table.
  const AttributeTable* table_ = nullptr;
  std::optional<RunOrdinals::Reader> reader_;
  uint32_t first_ordinal_ = 0;
  std::vector<uint32_t> values_by_ordinal_;
  std::optional<uint32_t> run_;  // The run whose values are in values_.
};

}  // namespace driftless
