// Converts the walls that earlier releases stored to the current value rules. A wall keeps its text. Its key
// is disabled if the current rules show a stored value that the earlier ones hid. Has no I/O.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "proto/access.pb.h"

namespace driftless {

// Not thread-safe.
class WallConversion {
 public:
  // Each of keys has needs_wall_conversion(), and not lacks_value_rules().
  explicit WallConversion(std::vector<proto::ApiKey> keys);
  ~WallConversion();

  // See fold_field_name().
  const std::set<std::string>& get_folded_field_names() const { return folded_field_names_; }

  // values are as in proto::FieldValuesResponse. The time grows with the number of values plus that of the
  // walls' operands, not with their product.
  void check_values(std::span<const std::string> values);

  // Call it after all stored values were checked.
  std::vector<proto::ApiKey> list_converted_keys() const;

 private:
  struct FieldTest;

  void add_tests(size_t key_index, const std::string& filter_text, bool is_deny);

  const std::vector<proto::ApiKey> keys_;
  std::set<std::string> folded_field_names_;
  // Keys with equal conditions share a test.
  std::map<std::string, std::unique_ptr<FieldTest>> tests_;
};

}  // namespace driftless
