// The state of a count with group_by or distinct. A node fills it from rows, and a gateway from the nodes'.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <string>
#include <vector>

#include "common/result.h"

namespace driftless {

// Of one reply.
inline constexpr size_t kMaxGroupCount = 100'000;
// Bounds both the distinct values and their sum over all groups.
inline constexpr size_t kMaxDistinctValueCount = 4'000'000;
// Bounds the keys of the groups, and those of the distinct values.
inline constexpr size_t kMaxValueKeyBytes = size_t{96} << 20;

// Numbers the results of make_value_key() from 0, in the order of their first addition.
class ValueKeyTable {
 public:
  // request_field and remedy are for the error that a limit causes.
  ValueKeyTable(std::string_view request_field, std::string_view remedy, size_t max_key_count)
      : request_field_(request_field), remedy_(remedy), max_key_count_(max_key_count) {}
  ValueKeyTable(const ValueKeyTable&) = delete;

  [[nodiscard]] Result<uint32_t> add_key(std::string_view key);
  const std::deque<std::string>& get_keys() const { return keys_; }

 private:
  std::string_view request_field_;
  std::string_view remedy_;
  size_t max_key_count_;
  std::deque<std::string> keys_;  // Unlike a vector, it never moves them.
  absl::flat_hash_map<std::string_view, uint32_t> indexes_;
  size_t size_bytes_ = 0;
};

struct ValueGroup {
  uint64_t passage_count = 0;
  uint64_t document_count = 0;             // See proto::DocumentCounting.
  std::vector<uint32_t> distinct_indexes;  // Of the distinct field's values among those passages.
  std::string value;                       // As JSON.
  std::string spelling_id;  // If the key does not give the value: the first passage, by ID, that spells it.
};

// Not thread-safe. Each method fails with kInvalidArgument beyond a limit.
class ValueTally {
 public:
  explicit ValueTally(size_t max_group_count = kMaxGroupCount)
      : group_keys_("group_by", "request the groups in smaller pages, with limit and cursor",
                    max_group_count) {}

  // Both return the value's index.
  [[nodiscard]] Result<uint32_t> add_group(std::string_view key);
  [[nodiscard]] Result<uint32_t> add_distinct_value(std::string_view key) {
    return distinct_keys_.add_key(key);
  }
  [[nodiscard]] Status add_value_to_group(uint32_t group_index, uint32_t distinct_index);

  const std::deque<std::string>& get_group_keys() const { return group_keys_.get_keys(); }
  const std::deque<std::string>& get_distinct_keys() const { return distinct_keys_.get_keys(); }
  ValueGroup& get_group(size_t group_index) { return groups_[group_index]; }

 private:
  ValueKeyTable group_keys_;
  ValueKeyTable distinct_keys_{"distinct", "narrow the filter", kMaxDistinctValueCount};
  std::vector<ValueGroup> groups_;
  absl::flat_hash_set<std::pair<uint32_t, uint32_t>> grouped_values_;
};

}  // namespace driftless
