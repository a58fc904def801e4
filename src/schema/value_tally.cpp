#include "schema/value_tally.h"

namespace driftless {

Result<uint32_t> ValueKeyTable::add_key(std::string_view key) {
  if (const auto entry = indexes_.find(key); entry != indexes_.end()) {
    return entry->second;
  }
  size_bytes_ += key.size();
  if (keys_.size() == max_key_count_ || size_bytes_ > kMaxValueKeyBytes) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the field of {} has more values among the matches than the limit of {} values and {} MiB: "
        "{}",
        request_field_, max_key_count_, kMaxValueKeyBytes >> 20, remedy_);
  }
  const auto index = static_cast<uint32_t>(keys_.size());
  indexes_.emplace(keys_.emplace_back(key), index);
  return index;
}

Result<uint32_t> ValueTally::add_group(std::string_view key) {
  Result<uint32_t> index = group_keys_.add_key(key);
  groups_.resize(group_keys_.get_keys().size());
  return index;
}

Status ValueTally::add_value_to_group(uint32_t group_index, uint32_t distinct_index) {
  if (grouped_values_.emplace(group_index, distinct_index).second) {
    groups_[group_index].distinct_indexes.push_back(distinct_index);
  }
  if (grouped_values_.size() > kMaxDistinctValueCount) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the distinct counts of the groups add up to more than the limit of {}: narrow the filter",
        kMaxDistinctValueCount);
  }
  return {};
}

}  // namespace driftless
